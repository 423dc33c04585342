package local

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// lastWordsBytes is how much of a failed node's log is searched for the reason,
// which may have a stack trace after it.
const lastWordsBytes = 16 << 10

// process is one life of a node.
type process struct {
	node Node
	cmd  *exec.Cmd
	done chan struct{} // Closed once it has ended and been reaped.
}

// spawn starts a node on the given CPUs, or on any if there are none.
func spawn(n Node, cpus []int, env []string) (*process, error) {
	log, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	p := &process{node: n, cmd: exec.Command(n.Argv[0], n.Argv[1:]...), done: make(chan struct{})}
	p.cmd.Stdout, p.cmd.Stderr, p.cmd.SysProcAttr = log, log, childAttributes()
	// A node's argv says all, whatever flags the environment has for other clusters.
	p.cmd.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "TERN_") }), env...)
	started := make(chan error)
	go func() {
		// A child inherits its CPUs from the thread that starts it, and is killed
		// when that thread ends. So it gets a thread of its own, which is never
		// unlocked and therefore ends with this goroutine.
		runtime.LockOSThread()
		defer close(p.done)
		err := pinThread(cpus)
		if err == nil {
			err = p.cmd.Start()
		}
		if started <- err; err == nil {
			_ = p.cmd.Wait() // ProcessState has the outcome.
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", n.Name, err)
	}
	p.node.PID = p.cmd.Process.Pid
	return p, nil
}

func (p *process) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// terminate asks the process to stop, waking it if it is frozen.
func (p *process) terminate() {
	_ = p.cmd.Process.Signal(syscall.SIGTERM) // It may have ended already.
	_ = p.cmd.Process.Signal(syscall.SIGCONT)
}

func (p *process) kill() {
	_ = p.cmd.Process.Kill() // It may have ended already.
	<-p.done
}

// failure says why a process that has ended did so.
func (p *process) failure() error {
	return fmt.Errorf("%s ended: %s (its log is %s)", p.node.Name, p.lastWords(), p.node.Log)
}

func (p *process) lastWords() string {
	why := p.cmd.ProcessState.String()
	// A node that gives up exits with 1, and its last words are "tern: " and why.
	tail, code := logTail(p.node.Log), p.cmd.ProcessState.ExitCode()
	if at := strings.LastIndex(tail, "\ntern: "); code == 1 && at >= 0 {
		why = strings.TrimSpace(tail[at+len("\ntern: "):])
	} else if code > 0 && strings.Contains(tail, syscall.ENOSPC.Error()) { // At which etcd panics.
		why += ", after it found the disk full"
	}
	return why
}

// logTail returns a newline and the end of a log, or as much as can be read.
func logTail(path string) string {
	f, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer func() { _ = f.Close() }()
	_, _ = f.Seek(-lastWordsBytes, io.SeekEnd) // A shorter file is read whole.
	tail, _ := io.ReadAll(io.LimitReader(f, lastWordsBytes))
	return "\n" + string(tail)
}

// maxCPUs is the size of the kernel's usual CPU mask.
const maxCPUs = 1024

// ParseCPUs reads a list such as "0-3,8". The empty list gives nil.
func ParseCPUs(list string) ([]int, error) {
	if list == "" {
		return nil, nil
	}
	var cpus []int
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, err1 := strconv.Atoi(from)
		last, err2 := strconv.Atoi(to)
		if errors.Join(err1, err2) != nil || first > last || last >= maxCPUs {
			return nil, fmt.Errorf("bad list of CPUs %q: write it like 0-3,8", list)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, cpu)
		}
	}
	return cpus, nil
}
