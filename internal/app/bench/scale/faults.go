package scale

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/parallel"
)

const (
	// manyShare is the share of the servers that are killed together: 30 of 600.
	manyShare = 20
	// probesAtOnce is how many tablets are being read at a time.
	// With few, the time would be that of the reading and not of the recovery.
	probesAtOnce = 2048
	// coldProbesAtOnce is the same when all the generators read.
	coldProbesAtOnce = 256
	// calmTime is how long the traffic runs before a kill.
	calmTime = 3 * time.Second
	// noticeTime is how long the master takes to hear of a death.
	noticeTime = time.Second
	// recoveryTimeout ends a run whose tablets do not come back.
	recoveryTimeout = 10 * time.Minute

	// Nodes that somebody else kills or starts are asked this often whether they live.
	pulseEvery   = 20 * time.Millisecond
	pulseTimeout = 3 * time.Second
	// pulsesAtOnce of the nodes that are killed together are asked. More would be a load of their own.
	pulsesAtOnce = 8
)

// probe reads the last reading of a device that is known to be acknowledged.
func (r *run) probe(ctx context.Context, store load.Store, device int) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	d, check := r.Fleet.Device(device), fleet.NewCheck(r.Shape)
	n := d.ReadingsBefore(r.Until)
	err := r.insist(ctx, func() error {
		start, end := check.BeginReadings(d, n, n-1, n)
		_, err := store.Scan(ctx, start, end, check)
		return err
	})
	if err != nil {
		return fmt.Errorf("reading device %d: %w", device, err)
	}
	return check.End(n)
}

// probeAll has each of some clients probe its share of the devices.
func (r *run) probeAll(ctx context.Context, clients []*tern.Client, devices []int) error {
	return parallel.Times(ctx, probesAtOnce, len(devices), func(ctx context.Context, i int) error {
		return r.probe(ctx, r.native(clients[i%len(clients)]), devices[i])
	})
}

// gatherCrowd starts one client, and then many together. Each reads one row.
func (r *run) gatherCrowd(ctx context.Context) error {
	_, err := r.under(ctx, "a crowd starts", r.rate, func(ctx context.Context) error {
		r.crowd = make([]*tern.Client, r.clients)
		seeds := r.rig.Manifest.Seeds()
		start := func(i int) (err error) {
			if r.crowd[i], err = r.rig.Credentials.Connect(ctx, seeds...); err != nil {
				return err
			}
			return r.probe(ctx, r.native(r.crowd[i]), i*r.devices/r.clients)
		}
		if err := start(0); err != nil {
			return err
		}
		r.result.LookUpsToFirstRow = r.crowd[0].LookUps()
		r.crowd[0].Close()
		began := time.Now()
		if err := parallel.Times(ctx, r.clients, r.clients, func(_ context.Context, i int) error { return start(i) }); err != nil {
			return err
		}
		r.result.CrowdStartS, r.result.CrowdLookUps = report.Seconds(time.Since(began)), r.crowdLookUps()
		r.rig.Say("the crowd had its rows after %v s and %v look-ups each", r.result.CrowdStartS, r.result.CrowdLookUps)
		return nil
	})
	return err
}

// crowdLookUps returns the mean so far.
func (r *run) crowdLookUps() (mean report.Figure) {
	for _, client := range r.crowd {
		mean += report.Figure(client.LookUps()) / report.Figure(len(r.crowd))
	}
	return mean
}

func (r *run) listTablets(ctx context.Context) (tablets []tern.Tablet, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	err = r.insist(ctx, func() (err error) { tablets, err = r.rig.Client.Tablets(ctx, r.name); return err })
	return tablets, err
}

// devicesByServer returns the first whole device in each tablet.
func (r *run) devicesByServer(ctx context.Context) (map[string][]int, error) {
	tablets, err := r.listTablets(ctx)
	devices := map[string][]int{}
	for _, t := range tablets {
		if t.Server == "" { // It is on the move.
			continue
		}
		var start [16]byte
		copy(start[:], t.Start)
		device := int(binary.BigEndian.Uint64(start[:]) + min(binary.BigEndian.Uint64(start[8:]), 1))
		devices[t.Server] = append(devices[t.Server], min(device, r.devices-1))
	}
	return devices, err
}

// killServer kills one that has a part of the catalog too. The crowd knows its
// tablets by then, so all of it finds the same server dead.
func (r *run) killServer(ctx context.Context) error {
	_, err := r.under(ctx, "one server dies", r.rate, func(ctx context.Context) error {
		devices, err := r.devicesByServer(ctx)
		if err != nil {
			return err
		}
		status, err := r.rig.Client.Status(ctx)
		if err != nil {
			return err
		}
		victim := slices.MaxFunc(status.Servers, func(a, b tern.ServerStatus) int { return min(a.CatalogTablets, 1) - min(b.CatalogTablets, 1) })
		if err := r.probeAll(ctx, r.crowd, devices[victim.Name]); err != nil {
			return err
		}
		lookUps := r.crowdLookUps()
		died, err := r.kill(ctx, victim.Name, victim.Name)
		if err == nil {
			err = r.probeAll(ctx, r.crowd, devices[victim.Name])
		}
		r.result.AllServingS, r.result.LookUpsPerDeath = report.Seconds(time.Since(died)), r.crowdLookUps()-lookUps
		r.result.VictimTablets, r.result.VictimLogBytes = len(devices[victim.Name]), victim.LogBytes
		r.rig.Say("its %d tablets serve after %v s and %v look-ups by each client", r.result.VictimTablets, r.result.AllServingS, r.result.LookUpsPerDeath)
		for _, client := range r.crowd {
			client.Close()
		}
		return err
	})
	return err
}

func (r *run) killMaster(ctx context.Context) error {
	_, err := r.under(ctx, "the leading master dies", r.rate, func(ctx context.Context) error {
		before, err := r.rig.Client.Status(ctx)
		if err != nil {
			return err
		}
		died, err := r.kill(ctx, before.Leader, before.Leader)
		for ; err == nil; err = backoff.Sleep(ctx, meetEvery) {
			if now, err := r.rig.Client.Status(ctx); err != nil {
				return err
			} else if len(now.Servers) >= len(before.Servers) {
				r.result.MasterFailoverS = report.Seconds(time.Since(died))
				r.rig.Say("%s leads, and has heard from every server, after %v s", now.Leader, r.result.MasterFailoverS)
				return backoff.Sleep(ctx, calmTime)
			}
		}
		return err
	})
	return err
}

// killMany kills some servers together with one failure domain of storage nodes.
func (r *run) killMany(ctx context.Context) error {
	_, err := r.under(ctx, "many nodes die", r.rate, func(ctx context.Context) error {
		byServer, err := r.devicesByServer(ctx)
		if err != nil {
			return err
		}
		status, err := r.rig.Client.Status(ctx)
		if err != nil {
			return err
		}
		var victims []string
		var devices []int
		for servers := range slices.Chunk(slices.Sorted(maps.Keys(byServer)), manyShare) {
			victims, devices = append(victims, servers[0]), append(devices, byServer[servers[0]]...)
		}
		r.result.ManyServers, r.result.ManyTablets = len(victims), len(devices)
		for _, s := range status.Stores {
			if s.Domain == status.Stores[0].Domain {
				victims, r.result.ManyStores = append(victims, s.Name), r.result.ManyStores+1
			}
		}
		died, err := r.kill(ctx, strings.Join(victims, " "), victims...)
		if err == nil {
			_ = backoff.Sleep(ctx, noticeTime)
			err = r.awaitServing(ctx, func(*tern.Status) {})
		}
		if r.result.ManyRecoveredS = report.Seconds(time.Since(died)); err == nil {
			err = r.probeAll(ctx, []*tern.Client{r.rig.Client}, devices)
		}
		r.result.ManyServingS = report.Seconds(time.Since(died))
		r.rig.Say("their %d tablets are recovered after %v s, and have all answered after %v s", len(devices), r.result.ManyRecoveredS, r.result.ManyServingS)
		return err
	})
	return err
}

// coldStart kills every node with its log unflushed. It counts from the start of the first
// master until the servers say that they serve every tablet; until each tablet has taken a
// write; and until each has answered a read, which costs a call and some reads of files.
func (r *run) coldStart(ctx context.Context) error {
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	r.announce("cold start", time.Now())
	r.killed = nil
	var started time.Time
	out := &coldStart{Began: time.Now()}
	stage := func(what string, seconds *report.Figure, job scenario.Job) scenario.Job {
		return func(ctx context.Context) error {
			if err := job(ctx); err != nil {
				return fmt.Errorf("after a cold start: %w", err)
			}
			_, err := meet(ctx, &r.team, true)
			if err == nil && r.leads() {
				*seconds = report.Seconds(time.Since(started))
				r.rig.Say("every tablet %s, %v s after a cold start", what, *seconds)
			}
			return err
		}
	}
	restart := func(ctx context.Context) (err error) {
		if !r.leads() {
			return nil
		}
		if started, err = r.restartAll(ctx); err != nil {
			return err
		}
		rise := newRise(started)
		err = r.awaitServing(ctx, rise.note)
		out.Started, out.Tablets, out.Servers = started, rise.ofTablets(), rise.ofServers()
		r.result.ColdRecoveredS = report.Seconds(time.Since(started))
		r.rig.Say("every tablet is said to be served, %v s after a cold start", r.result.ColdRecoveredS)
		return err
	}
	var devices []int // The first of each tablet, in an order that keeps all servers busy.
	for i, to := r.share(r.tablets); i < to; i++ {
		devices = append(devices, i*r.devices/r.tablets)
	}
	rand.Shuffle(len(devices), func(i, j int) { devices[i], devices[j] = devices[j], devices[i] })
	stages := []scenario.Job{
		stage("is served, and all generators have learned of it", new(report.Figure), restart),
		stage("has taken a write", &r.result.ColdWrittenS, func(ctx context.Context) error { return r.touch(ctx, devices) }),
		stage("has answered a read", &r.result.ColdStartS, func(ctx context.Context) error {
			return parallel.Try(ctx, max(coldProbesAtOnce/r.perWriter(), 1), devices, func(ctx context.Context, device int) error {
				return r.probe(ctx, r.native(r.rig.Client), device)
			})
		}),
	}
	if !r.leads() {
		return scenario.InTurn(ctx, stages...)
	}
	var used phaseResult
	err := r.watchMasters(ctx, &used, func(ctx context.Context) error { return scenario.InTurn(ctx, stages...) })
	r.result.ColdMasterPeakGiB = used.MasterPeakGiB
	out.Ended, out.MasterPeakGiB = time.Now(), used.MasterPeakGiB
	out.ServedS, out.WrittenS, out.ReadS = r.result.ColdRecoveredS, r.result.ColdWrittenS, r.result.ColdStartS
	r.result.ColdStarts = append(r.result.ColdStarts, out)
	r.rig.Say("a master took up to %v GiB; tablets served: %v; servers done: %v", used.MasterPeakGiB, out.Tablets, out.Servers)
	r.tell("cold_start", out)
	return err
}

// touch deletes, among the rows of each device, one that never was.
func (r *run) touch(ctx context.Context, devices []int) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	var batch tern.Batch
	row := fleet.NewRow(r.Shape)
	for _, device := range devices {
		r.Shape.Fill(row, r.Fleet.Device(device), 0)
		batch.Add(append(slices.Clip(row.Key), 0), tern.DeleteRow())
	}
	return backoff.Until(ctx, func() error { return r.Rows.Write(ctx, &batch) })
}

// awaitServing waits until the servers have told the master that they serve every tablet. It shows seen each answer.
func (r *run) awaitServing(ctx context.Context, seen func(*tern.Status)) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return backoff.Until(ctx, func() error {
		status, err := r.rig.Client.Status(ctx)
		if err == nil {
			seen(status)
		}
		if err == nil && (status.Unserved > 0 || status.Tablets < r.tablets) {
			err = fmt.Errorf("the masters know of %d tablets, and %d of those are not served", status.Tablets, status.Unserved)
		}
		return err
	})
}

func (r *run) restartAll(ctx context.Context) (time.Time, error) {
	if r.rig.Own != nil {
		r.rig.KillAll()
		return time.Now(), r.rig.StartNodes(ctx)
	}
	masters := r.rig.Manifest.WithRole(local.Master)
	r.rig.Say("ready: kill every node now")
	if _, err := awaitPorts(ctx, masters, false); err != nil {
		return time.Time{}, err
	}
	r.rig.Say("ready: start every node now")
	return awaitPorts(ctx, masters, true)
}

// kill returns once the nodes are dead, with a moment at which all were alive. A person who is to kill them is told what.
func (r *run) kill(ctx context.Context, what string, names ...string) (time.Time, error) {
	if err := backoff.Sleep(ctx, calmTime); err != nil {
		return time.Time{}, err
	}
	if r.killed = append(r.killed, names...); r.rig.Own == nil {
		r.rig.Say("ready: kill %s now", what)
		watched := slices.DeleteFunc(slices.Clone(r.rig.Manifest.Nodes), func(n local.Node) bool {
			return n.Role == local.Store || !slices.Contains(names, n.Name)
		})
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return awaitPorts(ctx, watched[:min(len(watched), pulsesAtOnce)], false)
	}
	struck := time.Now()
	return struck, parallel.Times(ctx, callsAtOnce, len(names), func(_ context.Context, i int) error {
		if r.silent {
			return r.rig.Own.Signal(names[i], syscall.SIGSTOP)
		}
		return r.rig.Own.Kill(names[i])
	})
}

// awaitPorts waits until the ports of the nodes are all open, or all closed. It
// returns the last moment at which none was, so times from then err on the long side.
func awaitPorts(ctx context.Context, nodes []local.Node, open bool) (time.Time, error) {
	for before := time.Now(); ; _ = backoff.Sleep(ctx, pulseEvery) {
		asked := time.Now()
		var done atomic.Int64
		err := parallel.Times(ctx, len(nodes), len(nodes), func(ctx context.Context, i int) error {
			conn, err := (&net.Dialer{Timeout: pulseTimeout}).DialContext(ctx, "tcp", nodes[i].Addr)
			if (err == nil) == open {
				done.Add(1)
			}
			if err == nil {
				return conn.Close()
			}
			return ctx.Err()
		})
		if err = errors.Join(err, ctx.Err()); err != nil || int(done.Load()) == len(nodes) {
			return before, err
		}
		if done.Load() == 0 {
			before = asked
		}
	}
}
