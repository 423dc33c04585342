package main

import (
	"context"
	"strings"
	"time"

	"github.com/terntables/tern"
)

const (
	day = 24 * time.Hour
	// A spell is long enough for a running cluster to follow the clocks. It is shorter than the shortest age limit, beyond which
	// clocks that are ahead may expire a client's timestamps.
	spell = shortAge - 4*time.Second
)

// clockFaults are outages and wrong clocks. They are part 3.
var clockFaults = []*fault{
	{"a server's clock is a day ahead, and the leader's a day behind", stall, p(37), 0, func(b *blow) {
		b.any("server").setClock(day)
		b.any("leader").setClock(-day)
		time.Sleep(spell)
		for _, n := range b.struck {
			n.setClock(0)
		}
	}},
	{"all clocks leap 100 days ahead", stall, p(37, 76), 0, func(b *blow) { endure(b, wrongClocks(allBy(100*day))) }},
	{"all clocks go back an hour", stall, p(37, 76), 0, func(b *blow) { endure(b, wrongClocks(allBy(-time.Hour))) }},
	{"all clocks leap a day ahead while the masters are off and the servers paused", recovery, p(37, 76), 0, func(b *blow) {
		pause(members("server")...)
		cutPower(members("master")...)
		endure(b, wrongClocks(allBy(day)))
	}},
	{"power cut of all for 45 s", blackout, p(1, 37, 76), 45, func(*blow) { cutPower(members("")...) }},
	{"power cut of all, and the clocks boot a week ahead", recovery, p(1, 37, 76), 0, func(b *blow) { bootWith(b, allBy(7*day)) }},
	{"power cut of all, and the clocks boot four minutes slow", recovery, p(1, 37, 76), 0, func(b *blow) { bootWith(b, allBy(-4*time.Minute)) }},
	{"power cut of all, and no two clocks agree", recovery, p(1, 37, 76), 0, func(b *blow) {
		order := b.dice.Perm(len(nodes))
		bootWith(b, func(i int) time.Duration { return time.Duration(order[i]-len(nodes)/2) * time.Hour })
	}},
	{"the clocks boot a day slow, and another power cut sets them", blackout, p(1, 37, 76), 0, func(b *blow) {
		cutPower(members("")...)
		setRight := wrongClocks(allBy(-day))
		revive(members("")...)
		readsGoOn()
		sleep(15)
		cutPower(members("")...)
		setRight()
		b.after = awaitRightTime
	}},
}

// lastClockFaults come when no other lapse is left, since the command would expire the cells that slow clocks have stamped.
var lastClockFaults = []*fault{
	{"a person ends the lag of an outage", blackout, p(35, 38), 0, func(*blow) {
		within(2*longAge, func() bool { return lapsesSoFar().clockError(now()-longAge+20*time.Second, now()) == 0 })
		cutPower(members("")...)
		sleep(20)
		revive(members("")...)
		readsGoOn()
		if said, err := output("status"); !strings.Contains(said, "--expire") {
			broken(38, "after an outage the status does not tell of the lag: %s; %v", said, err)
		}
		must(38, "confirm-time", time.Now().UTC().Format(time.RFC3339), "--expire", "--yes")
		noteExpired()
		sleep(10)
		auditAll()
	}},
}

func allBy(ahead time.Duration) func(int) time.Duration {
	return func(int) time.Duration { return ahead }
}

func bootWith(b *blow, ahead func(int) time.Duration) {
	cutPower(members("")...)
	endure(b, wrongClocks(ahead))
}

// endure runs the cluster for a spell. It reads and compacts the tables whose cells expire, early in that and at its end.
func endure(b *blow, setRight func()) {
	until := now() + spell
	time.AfterFunc(spell, setRight)
	revive(members("")...)
	for _, at := range []time.Duration{now() + 2*time.Second, until - 4*time.Second} {
		time.Sleep(at - now())
		readsGoOn()
		together(len(agingTables), func(i int) {
			record("reshape", []any{"compactions", agingTables[i], text(call("Compact", 4*time.Second, func(ctx context.Context) error {
				return anyClient().Compact(ctx, agingTables[i])
			}))})
		})
	}
	time.Sleep(until - now())
	setRight()
	b.after = awaitRightTime
}

// awaitRightTime lets the judge see some timestamps that must be right again.
func awaitRightTime() {
	within(time.Minute, func() bool { return lapsesSoFar().clockError(now()-5*time.Second, now()) == 0 })
	readsGoOn()
}

// stampsGoOn waits for the servers to choose timestamps again. After a reboot they may wait for NTP, which these machines lack.
func stampsGoOn(since time.Duration) {
	ctx, cancel := limited(max(since+time.Minute-now(), 5*time.Second))
	defer cancel()
	for {
		err := anyClient().Table(stampedTable).Put(ctx, []byte("probe"), "all", nil, nil)
		if err == nil {
			return
		}
		if !rest(ctx, 50*time.Millisecond) {
			broken(10, "a minute after the fault, a write with the server's time fails: %v", err)
			return
		}
	}
}

var agingTables = []string{tallTable, wideTable, draftsTable}

// readsGoOn reads every cell that can expire, as soon as all tablets are served.
func readsGoOn() {
	awaitServed()
	together(len(agingTables), func(i int) {
		ctx, cancel := limited(10 * time.Second)
		defer cancel()
		for _, err := range anyClient().Table(agingTables[i]).Scan(ctx, tern.All()) {
			if err != nil {
				broken(76, "every tablet is served, and %s cannot be read in 10 s: %v", agingTables[i], err)
			}
		}
	})
	count("reads after outages and under wrong clocks", 76)
}
