package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/terntables/tern/internal/app/node/bootstrap"
	"github.com/terntables/tern/internal/app/node/datadir"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/certs"
	"github.com/terntables/tern/internal/rpc/secure"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// startTimeout leaves room to replay the largest logs on a slow machine.
	startTimeout = 2 * time.Minute
	probeTimeout = 2 * time.Second
	probeEvery   = 10 * time.Millisecond
	reportEvery  = 10 * time.Second
)

// await repeats probe until it succeeds, or one of the processes ends.
func await(ctx context.Context, processes []*process, probe func(context.Context) error) error {
	deadline := time.Now().Add(startTimeout)
	for {
		probeCtx, cancel := context.WithTimeout(ctx, probeTimeout)
		err := probe(probeCtx)
		cancel()
		if i := slices.IndexFunc(processes, (*process).ended); i >= 0 {
			return processes[i].failure()
		}
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("not serving after %v: %w", startTimeout, err)
		}
		if err := backoff.Sleep(ctx, probeEvery); err != nil {
			return err
		}
	}
}

// found does what `tern init` does, if the masters have no cluster yet.
func (c *Cluster) found(ctx context.Context, from bootstrap.From) error {
	if c.founded() { // Some of them may have been removed, and would never answer.
		return nil
	}
	pool := rpc.NewPool(secure.Credentials(c.AsNode()).Over(rpc.TCP{}))
	defer pool.Close()
	origin, err := from.Find(ctx)
	if err != nil {
		return err
	}
	options := bootstrap.Options{WithoutStores: true, Instances: wire.Instances{Any: true}, From: origin, Allow: c.storesAreNew}
	var refusal error
	err = await(ctx, slices.Collect(maps.Values(c.processes)), func(ctx context.Context) error {
		_, err := bootstrap.Init(ctx, pool, c.masterAddrs(), options)
		if errs.Is(err, errs.Precondition) {
			refusal = err
		} else if !errs.Is(err, errs.Exists) || !c.founded() { // A master that has data may yet turn out to have no cluster.
			return err
		}
		return nil
	})
	return errors.Join(err, refusal)
}

func (c *Cluster) masterAddrs() (addrs []string) {
	for _, n := range c.WithRole(Master) {
		addrs = append(addrs, n.Addr)
	}
	return addrs
}

// awaitRestore waits for as long as the restore takes, if there is one, unless a node ends.
func (c *Cluster) awaitRestore(ctx context.Context, from bootstrap.From) (err error) {
	if from.URL == "" {
		return nil
	}
	pool := rpc.NewPool(secure.Credentials(c.AsNode()).Over(rpc.TCP{}))
	defer pool.Close()
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	c.Restore, err = from.AwaitRestore(ctx, pool, c.masterAddrs(), func(why string) {
		c.log.Warn("still restoring", "why", why)
		for _, p := range c.processes {
			if p.ended() {
				giveUp(p.failure())
			}
		}
	})
	return cmp.Or(context.Cause(ctx), err)
}

// founded reports whether some master's folder names a cluster.
func (c *Cluster) founded() bool {
	return slices.ContainsFunc(c.WithRole(Master), func(n Node) bool {
		label, err := datadir.ReadLabel(n.Dir)
		return err == nil && label.Cluster != ""
	})
}

// storesAreNew does not wait for the storage nodes to object, since their folders are at hand.
func (c *Cluster) storesAreNew() error {
	for _, n := range c.WithRole(Store) {
		if files, _ := filepath.Glob(filepath.Join(n.Dir, "data", "identity.*")); len(files) > 0 {
			return errs.New(errs.Precondition, "the masters' folders are empty, but %s already belongs to a cluster: "+
				"bring back the masters' folders, or use another --dir", n.Name)
		}
	}
	return nil
}

func (c *Cluster) awaitServing(ctx context.Context) error {
	pool := rpc.NewPool(secure.Credentials(c.AsNode()).Over(rpc.TCP{}))
	defer pool.Close()
	// A master that has been removed ends when it finds that out. Only the others can say whether that is why it ended.
	var needed, masters []*process
	for _, n := range c.Nodes {
		if n.Role == Master {
			masters = append(masters, c.processes[n.Name])
		} else {
			needed = append(needed, c.processes[n.Name])
		}
	}
	var failure error
	waiting, nextReport := c.Nodes, time.Now().Add(reportEvery)
	err := await(ctx, needed, func(ctx context.Context) error {
		gone := slices.DeleteFunc(slices.Clone(masters), func(p *process) bool { return !p.ended() })
		for _, p := range gone {
			if len(gone) == len(masters) || !strings.Contains(p.lastWords(), "removed") {
				failure = p.failure()
				return nil
			}
		}
		if time.Now().After(nextReport) {
			c.reportWait(ctx, pool)
			nextReport = time.Now().Add(reportEvery)
		}
		for ; len(waiting) > 0; waiting = waiting[1:] {
			if slices.Contains(gone, c.processes[waiting[0].Name]) {
				continue
			}
			if err := c.Healthy(ctx, waiting[0]); err != nil {
				return errors.Join(err, failures(gone))
			}
		}
		status, err := c.serving(ctx, pool)
		if err != nil {
			return errors.Join(err, failures(gone))
		}
		failure = c.leaveOut(gone, status)
		return nil
	})
	return cmp.Or(failure, err)
}

// reportWait says what a start waits for. That may be a person, who has no cluster.json yet by which to find the masters.
func (c *Cluster) reportWait(ctx context.Context, pool *rpc.Pool) {
	var masters, reasons []string
	for _, n := range c.WithRole(Master) {
		masters = append(masters, n.Addr)
	}
	var status *wire.Status
	directory, err := c.directory(ctx, pool)
	if err == nil { // A master that waits for a vote names itself, and refuses this call with the reason.
		status, err = wire.GetStatus.Call(ctx, pool, directory.Leader, &rpc.None{})
	}
	if err != nil {
		reasons = []string{err.Error()}
	} else {
		reasons = status.Needs
	}
	for _, why := range reasons {
		c.log.Warn("not serving yet; until then, give commands --masters "+strings.Join(masters, ","), "why", why)
	}
}

func failures(ended []*process) (err error) {
	for _, p := range ended {
		err = errors.Join(err, p.failure())
	}
	return err
}

// leaveOut forgets the masters that have ended, and fails unless they have been removed from the cluster.
func (c *Cluster) leaveOut(gone []*process, status *wire.Status) error {
	for _, p := range gone {
		name := p.node.Name
		if slices.ContainsFunc(status.Masters, func(m wire.MasterStatus) bool { return m.Name == name }) {
			return p.failure()
		}
		c.log.Warn(name + " has been removed from the cluster's masters, and is left out")
		c.Nodes = slices.DeleteFunc(c.Nodes, func(n Node) bool { return n.Name == name })
		delete(c.processes, name)
	}
	return nil
}

// Healthy asks a node's /healthz. It may be called at any time.
func (c *Cluster) Healthy(ctx context.Context, n Node) error {
	response, err := certs.Get(ctx, c.certs.Node(), n.HTTP, "/healthz")
	if err == nil {
		if err = response.Body.Close(); response.StatusCode != http.StatusOK {
			err = errors.New(response.Status)
		}
	}
	if err != nil {
		return fmt.Errorf("%s is not healthy (its log is %s): %w", n.Name, n.Log, err)
	}
	return nil
}

var errNoLeader = errors.New("no master has taken charge")

// directory fails until a master names a leader.
func (c *Cluster) directory(ctx context.Context, pool *rpc.Pool) (*wire.Directory, error) {
	running := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Role == Master && !c.processes[n.Name].ended() })
	if running < 0 {
		return nil, errors.New("no master is running")
	}
	directory, err := wire.GetDirectory.Call(ctx, pool, c.Nodes[running].Addr, &rpc.None{})
	if err != nil {
		return nil, err
	}
	if directory.Leader == "" {
		return nil, errNoLeader
	}
	return directory, nil
}

// serving succeeds once the leading master knows all the servers, and the catalog has a home.
func (c *Cluster) serving(ctx context.Context, pool *rpc.Pool) (*wire.Status, error) {
	directory, err := c.directory(ctx, pool)
	if err != nil {
		return nil, err
	}
	if len(directory.Catalog) == 0 {
		return nil, errNoLeader
	}
	status, err := wire.GetStatus.Call(ctx, pool, directory.Leader, &rpc.None{})
	if err != nil {
		return nil, err
	}
	if servers := len(c.WithRole(Server)); len(status.Servers) != servers || status.Unserved > 0 {
		return nil, fmt.Errorf("%d of %d servers have joined, and %d tablets are not served", len(status.Servers), servers, status.Unserved)
	}
	return status, nil
}
