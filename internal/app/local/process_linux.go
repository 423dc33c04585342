package local

import (
	"fmt"
	"syscall"

	"golang.org/x/sys/unix"
)

// childAttributes keeps a node out of the terminal's process group, so that
// Ctrl-C reaches only the parent, which stops the nodes in order; and has it die
// with the parent.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func pinThread(cpus []int) error {
	if len(cpus) == 0 {
		return nil
	}
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := unix.SchedSetaffinity(0, &set); err != nil {
		return fmt.Errorf("cannot run on CPUs %v: %w", cpus, err)
	}
	return nil
}
