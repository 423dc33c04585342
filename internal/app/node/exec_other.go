//go:build !linux

package node

import (
	"os"
	"syscall"
)

// execAgain returns only if it fails.
func execAgain(program string) error { return syscall.Exec(program, os.Args, os.Environ()) }
