// Package sitecheck fails over to a second site and back, on real processes, under load and through faults. It records what clients send and get,
// and judges P290 to P293. It needs root, and takes about three minutes:
//
//	test/sitecheck/run PATH-OF-TERN [-seed 1] [-faults-for 45s] [-rate 500]
package sitecheck

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
)

var (
	program   = flag.String("tern", "", "the program, which the script run gives")
	out       = flag.String("out", "", "the folder for the records and the logs")
	seed      = flag.Uint64("seed", 1, "fixes the calls and the order of the faults")
	faultsFor = flag.Duration("faults-for", 45*time.Second, "in each direction")
	rate      = flag.Int("rate", 500, "calls a second")
)

func TestFailingOverAndBackThroughFaults(t *testing.T) {
	if *program == "" {
		t.Skip("it needs a network of its own: see the script run")
	}
	east, west := newSite(t, "east", 18086), newSite(t, "west", 28086)
	insist(t, "making the table", func(ctx context.Context) error { return east.CreateTable(ctx, definition, []byte("02"), []byte("05")) })
	for i, d := range []*direction{{source: east, replica: west, planned: true}, {source: west, replica: east}} {
		d.T, d.random = t, rand.New(rand.NewPCG(*seed, uint64(i)))
		if d.run(); t.Failed() {
			return
		}
		insist(t, "dropping the old site's table", func(ctx context.Context) error { return d.source.DropTable(ctx, table) })
	}
}

// direction lasts from the start of following until the promotion.
type direction struct {
	*testing.T
	source, replica *site
	planned         bool
	random          *rand.Rand
	followers       []*process
}

func (d *direction) settled(s *site) (rows map[string][]tern.Cell) {
	insist(d.T, "scanning "+s.name, func(ctx context.Context) (err error) {
		rows, err = scan(ctx, s)
		return err
	})
	return rows
}

func (d *direction) run() {
	insist(d.T, "enabling the stream", func(ctx context.Context) error { return d.source.EnableStream(ctx, table, 0) })
	h := newHistory(d.settled(d.source))
	var load, followers sync.WaitGroup
	loading, stopLoad := context.WithCancel(d.Context())
	defer stopLoad()
	load.Go(func() { h.send(loading, d.source, *seed) })
	load.Go(func() { h.watch(loading, d.source, d.replica) })
	time.Sleep(2 * time.Second)
	following, stopFollowing := context.WithCancel(d.Context())
	defer stopFollowing()
	for i := range 2 {
		argv := []string{*program, "follow", table, "--masters", d.replica.masters(), "--source", d.source.masters()}
		d.followers = append(d.followers, supervise(following, &followers, fmt.Sprint(d.replica.name, "-follower-", i+1), argv, func(err error) bool {
			note("a follower has ended: %v", err)
			return err != nil
		}))
	}

	for began := time.Now(); time.Since(began) < *faultsFor; time.Sleep(time.Duration(d.random.IntN(2500)) * time.Millisecond) {
		ends := []func(){d.fault(), d.fault()}
		time.Sleep(time.Duration(d.random.IntN(6000)) * time.Millisecond)
		ends[0]()
		ends[1]()
		h.count("pairs of faults")
	}
	for _, rule := range []tern.Rule{{MaxAge: 3 * time.Second}, {}} { // No cell may expire while the sites are compared.
		insist(d.T, "setting an age limit", func(ctx context.Context) error { return d.source.AlterTable(ctx, table, tern.SetRule("aged", rule)) })
	}
	promotion := d.promote()
	note("promoted: %+v", promotion)
	stopLoad()
	load.Wait()

	// The followers have their links again, and must change nothing.
	promoted := d.settled(d.replica)
	insist(d.T, "closing the old site", func(ctx context.Context) error { return d.source.AlterTable(ctx, table, tern.SetReadOnly(true)) })
	final := d.settled(d.source)
	if h.read(promoted, promotion.CompleteUntil); d.planned {
		if h.read(promoted, time.Now()); !promotion.Lossless || !reflect.DeepEqual(promoted, final) {
			d.Errorf("the sites differ after a planned failover: %+v", promotion)
			d.save("last-rows.json", []any{final, promoted})
		}
	}
	for page, err := range d.source.Table(table).Changes(d.Context(), tern.Bookmark{}, tern.UntilNow()) {
		testkit.Check(d, err)
		for change := range page.All() {
			h.fold(change)
		}
	}
	if !reflect.DeepEqual(promoted, d.settled(d.replica)) {
		d.Error("the table has changed since its promotion")
	}
	stopFollowing()
	followers.Wait()
	d.verdict(h, final)
}

func (d *direction) verdict(h *history, final map[string][]tern.Cell) {
	for key, r := range h.Rows {
		h.Counts["reads judged"] += len(r.Reads)
		if err := r.judge(stateOf(final[key])); err != nil {
			if h.Counts["wrong rows"]++; h.Counts["wrong rows"] <= 5 {
				d.Errorf("row %s: %v", key, err)
			}
		}
	}
	d.save(d.source.name+"-record.json", h)
	if note("from %s to %s: %v", d.source.name, d.replica.name, h.Counts); h.Counts["calls "+acknowledged] == 0 || h.Counts["scans"] < 10 {
		d.Error("too little was recorded for a verdict")
	}
}

func (d *direction) save(name string, v any) {
	testkit.Check(d, os.WriteFile(filepath.Join(*out, name), must(json.Marshal(v)), 0o644))
}

// promote does so under load. If that is not planned, the followers are stopped short at some moment, and wake afterwards.
func (d *direction) promote() (promotion tern.Promotion) {
	args := []string{"promote", table, "--json"}
	if d.planned {
		args = append(args, "--source", d.source.masters())
	} else {
		d.settled(d.replica)
		time.Sleep(3*time.Second + time.Duration(d.random.IntN(1000))*time.Millisecond)
		defer firewall(d.T, towards(d.followers, d.source.nodes))()
		defer hold(syscall.SIGSTOP, d.followers...)()
		time.Sleep(2 * time.Second)
	}
	insist(d.T, "promoting", func(ctx context.Context) error {
		printed, err := d.replica.command(ctx, args...)
		return errors.Join(err, json.Unmarshal(printed, &promotion))
	})
	return promotion
}

// hold kills or pauses processes until end is called.
func hold(how syscall.Signal, victims ...*process) (end func()) {
	for _, p := range victims {
		p.signal(how)
	}
	return func() {
		for _, p := range victims {
			p.signal(syscall.SIGCONT)
		}
	}
}

// fault begins one, which lasts until end is called.
func (d *direction) fault() (end func()) {
	s := []*site{d.source, d.replica}[d.random.IntN(2)]
	node, how := s.nodes[d.random.IntN(len(s.nodes))], []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP}[d.random.IntN(2)]
	followers := [][]*process{d.followers, d.followers[:1], d.followers[1:]}[d.random.IntN(3)]
	key, family := []byte(keyOf(d.random.IntN(devices*rowsOfDevice))), d.random.IntN(4)
	admin := func(what string, steps ...func(context.Context) error) (end func()) {
		var done sync.WaitGroup
		done.Go(func() {
			ctx, cancel := context.WithTimeout(d.Context(), 8*time.Second)
			defer cancel()
			for _, step := range steps {
				note("%s: %.100v", what, step(ctx))
			}
		})
		return done.Wait
	}
	alter := func(change tern.Change) func(context.Context) error {
		return func(ctx context.Context) error { return d.source.AlterTable(ctx, table, change) }
	}
	switch n := d.random.IntN(22); {
	case n < 5:
		note("%s: %v", node.name, how)
		return hold(how, node)
	case n < 6:
		note("all of %s: %v", s.name, how)
		return hold(how, s.nodes...)
	case n < 8:
		note("%s is cut off", node.name)
		return firewall(d.T, fmt.Sprint("meta skgid ", node.gid), "tcp dport "+node.port)
	case n < 11:
		note("%d from %s on: %v", len(followers), followers[0].name, how)
		return hold(how, followers...)
	case n < 13:
		note("%d from %s on are cut off from %s", len(followers), followers[0].name, s.name)
		return firewall(d.T, towards(followers, s.nodes))
	case n < 14:
		note("the followers are cut off from %s", node.name)
		return firewall(d.T, towards(d.followers, []*process{node}))
	case n < 16:
		return admin("splitting, merging and compacting at "+s.name, func(ctx context.Context) error { return s.Split(ctx, table, key) },
			func(ctx context.Context) error { return s.Merge(ctx, table, slices.Clip(key[:2])) }, func(ctx context.Context) error { return s.Compact(ctx, table) })
	case n < 18:
		return admin("making a family anew", alter(tern.DropFamily("dropped")), alter(tern.AddFamily("dropped", tern.Rule{})))
	case n < 20:
		return admin("expiring old cells", alter(tern.SetRule("aged", tern.Rule{MaxAge: 3 * time.Second})), alter(tern.SetRule("aged", tern.Rule{})))
	}
	return admin(fmt.Sprint("keeping ", family, " versions"), alter(tern.SetRule("limited", tern.Rule{MaxVersions: family})))
}
