# Runs the main job with the program that `go install` has built from a git URL: see go_install in .ci/tasks.

PATH=/kit/tools/gobin:$PATH
tern version | grep '^tern v[0-9]'
main_job
