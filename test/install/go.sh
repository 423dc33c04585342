# Runs the main job with the program that `go install` has built from a git URL: see go_install in .ci/tasks.

PATH=/kit/tools/gobin:$PATH
check_version
main_job
