//go:build !linux

package local

import (
	"errors"
	"syscall"
)

// childAttributes keeps a node out of the terminal's process group, so that
// Ctrl-C reaches only the parent, which stops the nodes in order.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func pinThread(cpus []int) error {
	if len(cpus) > 0 {
		return errors.New("only Linux can keep a process to certain CPUs")
	}
	return nil
}
