package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

// A node is an entry of cluster.json, and the process that now runs it.
type node struct {
	Name, Role, Addr, HTTP, Bigtable, Dir, Log string
	Argv                                       []string

	process *os.Process
	gone    chan struct{}
	doomed  atomic.Bool // It has been told to end.
}

// A cluster is nodes on this machine, all children of this process.
type cluster struct {
	*check
	Nodes []*node
}

// startCluster has `tern up` lay a cluster out, and then runs the same nodes itself, to see how each ends.
func startCluster(ctx context.Context, c *check) (*cluster, error) {
	if err := errors.Join(os.Mkdir(c.dir, 0o755), os.WriteFile(c.faults, nil, 0o644)); err != nil {
		return nil, err
	}
	up := exec.Command(c.program, "up", "--dir", c.dir, "--port", "0", "--masters", "3", "--servers", "4", "--stores", "5")
	up.Stderr = os.Stderr
	if err := up.Start(); err != nil {
		return nil, err
	}
	var layout []byte
	for giveUp := now() + patience; layout == nil && now() < giveUp && rest(ctx, 100*time.Millisecond); {
		layout, _ = os.ReadFile(filepath.Join(c.dir, "cluster.json"))
	}
	cl := &cluster{check: c}
	if err := errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait(), json.Unmarshal(layout, cl)); err != nil {
		return nil, fmt.Errorf("tern up: %w", err)
	}
	var masters, gateways []string
	for _, n := range cl.role("master") {
		masters = append(masters, n.Addr)
	}
	for _, n := range cl.role("server") {
		gateways = append(gateways, n.Bigtable)
		n.Argv = append(n.Argv, strings.Fields(c.serverFlags)...)
	}
	c.masters, c.gateways = strings.Join(masters, ","), strings.Join(gateways, ",")
	cl.revive(ctx)
	return cl, nil
}

func (cl *cluster) role(role string) (nodes []*node) {
	for _, n := range cl.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (n *node) running() bool {
	select {
	case <-n.gone:
		return false
	default:
		return n.process != nil
	}
}

func (cl *cluster) start(n *node) {
	argv := n.Argv
	if cl.cpus != "" {
		argv = append([]string{"taskset", "-c", cl.cpus}, argv...)
	}
	cmd := exec.Command(argv[0], argv[1:]...)
	out, err := os.OpenFile(n.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err == nil {
		defer out.Close() //nolint:errcheck // Only the child writes to it.
		cmd.Stdout, cmd.Stderr = out, out
		err = cmd.Start()
	}
	if err != nil {
		cl.verdict.add(broken("node-failed", "%s did not start: %v", n.Name, err))
		return
	}
	gone := make(chan struct{})
	n.process, n.gone = cmd.Process, gone
	n.doomed.Store(false)
	go func() {
		defer close(gone)
		if err := cmd.Wait(); !n.doomed.Load() {
			cl.verdict.add(broken("node-failed", "%s ended by itself (%v): see %s", n.Name, err, n.Log))
		}
	}()
}

func send(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		if n.running() {
			_ = n.process.Signal(signal) // If it has just ended, start tells of that.
		}
	}
}

// end signals the nodes all at once, and waits until they have gone.
func end(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		n.doomed.Store(true)
	}
	send(signal, nodes...)
	for _, n := range nodes {
		for giveUp := now() + recoveryLimit; n.running(); time.Sleep(10 * time.Millisecond) {
			if now() > giveUp {
				send(syscall.SIGKILL, n)
			}
		}
	}
}

// revive wakes or restarts every node, and waits until all have joined.
func (cl *cluster) revive(ctx context.Context) {
	send(syscall.SIGCONT, cl.Nodes...)
	for _, n := range cl.Nodes {
		if !n.running() {
			cl.start(n)
		}
	}
	giveUp := now() + recoveryLimit
	for _, n := range cl.Nodes {
		for !n.healthy() && rest(ctx, 100*time.Millisecond) {
			if now() > giveUp {
				cl.verdict.add(broken("node-failed", "%s has not joined in %v", n.Name, recoveryLimit))
				break
			}
		}
	}
}

func (n *node) healthy() bool {
	reply, err := (&http.Client{Timeout: time.Second}).Get("http://" + n.HTTP + "/healthz")
	return err == nil && reply.Body.Close() == nil && reply.StatusCode == http.StatusOK
}

// killAll makes the last audits read what a cold start finds.
func (cl *cluster) killAll(ctx context.Context) {
	end(syscall.SIGKILL, cl.Nodes...)
	cl.revive(ctx)
}

func (cl *cluster) close() { end(syscall.SIGKILL, cl.Nodes...) }
