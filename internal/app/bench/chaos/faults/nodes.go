package faults

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/terntables/tern/internal/app/local"
)

// Nodes lets overlapping faults share a cluster's processes. A node runs whenever
// no fault holds it down, and one that is found not to has ended by itself.
type Nodes struct {
	all []local.Node // Their PIDs go out of date.

	mu       sync.Mutex // Guards the fields below.
	cluster  *local.Cluster
	holds    map[string]int
	failures []string
}

// NewNodes takes charge of a cluster, which the caller must leave alone until it stops it.
func NewNodes(cluster *local.Cluster) *Nodes {
	return &Nodes{all: append([]local.Node(nil), cluster.Nodes...), cluster: cluster, holds: map[string]int{}}
}

func (n *Nodes) withRole(role local.Role) []local.Node {
	return (&local.Manifest{Nodes: n.all}).WithRole(role)
}

// running needs the lock.
func (n *Nodes) running(name string) bool { return n.cluster.Signal(name, syscall.Signal(0)) == nil }

// expectRunning needs the lock.
func (n *Nodes) expectRunning(node local.Node) bool {
	if n.holds[node.Name] > 0 || n.running(node.Name) {
		return true
	}
	log, _ := os.ReadFile(node.Log)
	lines := bytes.Split(bytes.TrimSpace(log), []byte("\n"))
	n.failures = append(n.failures, fmt.Sprintf("%s ended by itself; its last words: %.500s", node.Name, lines[len(lines)-1]))
	return false
}

// hold sends nodes a signal that ends them, all at once, and keeps them down until release.
func (n *Nodes) hold(signal syscall.Signal, nodes ...local.Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, node := range nodes {
		n.expectRunning(node)
		n.holds[node.Name]++
	}
	for _, node := range nodes {
		_ = n.cluster.Signal(node.Name, signal) // Another fault may have ended it already.
	}
	for _, node := range nodes {
		if signal == syscall.SIGKILL {
			_ = n.cluster.Kill(node.Name) // Waits until it is gone.
		}
	}
}

func (n *Nodes) release(node local.Node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.holds[node.Name]--; n.holds[node.Name] == 0 {
		n.start(node)
	}
}

// start needs the lock. It does not wait for health, which may need a node that another fault holds.
func (n *Nodes) start(node local.Node) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Millisecond)
	defer cancel()
	_ = n.cluster.Restart(ctx, node.Name) // If it is not running, expectRunning will say so.
}

func (n *Nodes) signal(node local.Node, signal syscall.Signal) (delivered bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cluster.Signal(node.Name, signal) == nil
}

// frozen calls f while a node stands still, and no other fault can wake or restart it.
func (n *Nodes) frozen(node local.Node, f func() error) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	_ = n.cluster.Signal(node.Name, syscall.SIGSTOP)
	defer func() { _ = n.cluster.Signal(node.Name, syscall.SIGCONT) }()
	time.Sleep(pollEvery) // Its threads stop when their system calls return.
	return f()
}

// revive restarts the nodes that have ended by themselves, so that the other checks can still be made.
func (n *Nodes) revive() {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, node := range n.all {
		if !n.expectRunning(node) {
			n.start(node)
		}
	}
}

// AwaitHealth waits until every node says that it has joined. When ctx ends it names one that has not.
func (n *Nodes) AwaitHealth(ctx context.Context) error {
	for _, node := range n.all {
		for !n.healthy(ctx, node) {
			if !sleep(ctx, pollEvery) {
				return fmt.Errorf("%s has not rejoined", node.Name)
			}
		}
	}
	return nil
}

func (n *Nodes) healthy(ctx context.Context, node local.Node) bool {
	return n.cluster.Healthy(ctx, node) == nil
}

// Stop stops the cluster, and lists the nodes that ever ended by themselves, panicked or raced.
func (n *Nodes) Stop() (failures []string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, node := range n.all {
		n.expectRunning(node)
	}
	n.cluster.Stop()
	for _, node := range n.all {
		log, err := os.ReadFile(node.Log)
		if err != nil {
			n.failures = append(n.failures, err.Error())
		}
		for _, sign := range []string{"panic: ", "panic serving", "fatal error: ", "DATA RACE"} {
			if at := bytes.Index(log, []byte(sign)); at >= 0 {
				n.failures = append(n.failures, fmt.Sprintf("%s logged: %.2000s", node.Name, log[at:]))
				break
			}
		}
	}
	return n.failures
}
