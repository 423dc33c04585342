# B155: the manual's steps left tokens readable by all

## How it showed

The steps of operations.md sent two tokens to files with `>`, under the usual umask. To repeat one, as for a rotation, failed on the name, after the shell had emptied the file.

## Cause

The command could only print a token, so its file was the shell's to make.

## Fix

`tern token create --out FILE` writes it with mode 0600, by a rename, and only once there is a token. If that fails, the token is revoked. The manual uses it, and says how to rotate.
For scripts that still use `>`, the command takes others' rights off an empty file at its standard output. It cannot keep a shell from emptying one.

## Test

`e2e.TestATokensFileIsPrivateAndOutlivesARepeatedCommand`.

## Cost

A script that lets another user read a redirected token must now say so with `chmod` or `chown`.
