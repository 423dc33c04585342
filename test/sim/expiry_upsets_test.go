package sim

import (
	"fmt"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/test/sim/world"
)

// upsets are the events of TestExpiryUnderRandomClocksAndUpsets.
func (o *oracle) upsets() []func() {
	o.must(o.admin.AlterTable(o.within(serviceLimit), aging, tern.AddFamily("x", tern.Rule{})))
	return []func(){o.setClocks, o.reboot, o.pause, o.changeRule, o.changeRule, o.restore, o.confirm, o.restartServer, o.missMove, o.loseQuorum}
}

// changeRule ends every tablet's era, and leaves the probes' limits alone.
func (o *oracle) changeRule() {
	rule := pick(o.r, []tern.Rule{{}, {MaxAge: between(o.r, time.Second, day).Truncate(time.Second)}, {MaxVersions: 2}})
	o.note("a rule changes", rule)
	o.must(o.admin.AlterTable(o.within(serviceLimit), aging, tern.SetRule("x", rule)))
}

// restore requires that a backup has what was live when it was made, whatever the clocks do before it is restored.
func (o *oracle) restore() {
	scan := func(table string) map[string]string {
		live := o.table
		o.table = o.admin.Table(table)
		found, err := o.scan(o.within(serviceLimit))
		o.must(err)
		o.table = live
		return found
	}
	name, before := fmt.Sprint("copy-", o.r.Uint32()), scan(aging)
	_, err := o.admin.CreateBackup(o.within(serviceLimit), name, aging, time.Time{})
	o.must(err)
	made := o.now()
	time.Sleep(lateSlack) // The table's server may return a cell for a second after the backup has taken it as expired.
	after := scan(aging)
	pick(o.r, []func(){o.setClocks, o.reboot})()
	o.probeFor(4 * time.Second)

	keep := o.r.IntN(2) == 0
	o.note("a backup is restored", fmt.Sprint("with its rules: ", keep))
	o.must(o.admin.RestoreTable(o.within(serviceLimit), name, name, tern.RestoreOptions{KeepRules: keep}))
	restored := scan(name)
	time.Sleep(lateSlack)
	now := scan(aging)
	for key, value := range restored {
		if before[key] != value {
			o.must(fmt.Errorf("row %s has come back as %q in a restore", key, value))
		}
	}
	for key, p := range o.probes {
		young := before[key] != "" && !p.byClient && made.running-p.began.running < oracleAges[p.family]-earlySlack
		if restored[key] == "" && (young || after[key] != "") && (!keep || now[key] != "") {
			o.must(fmt.Errorf("a restore lacks row %s, of a backup at %+v: %+v", key, made, p))
		}
	}
}

// confirm may delete nothing, even if the clocks are wrong.
func (o *oracle) confirm() {
	o.note("the time is confirmed", o.admin.ConfirmTime(o.within(serviceLimit), o.trueTime().Add(o.offset)))
}

func (o *oracle) restartServer() {
	n := pick(o.r, o.servers)
	o.note("a server restarts", n.Name)
	n.kill()()
	o.awaitService()
}

// missMove sets the clocks while the leader cannot read one server's, and that server's watches lag.
func (o *oracle) missMove() {
	n := pick(o.r, o.servers)
	o.note("a server is out of touch", n.Name)
	undo := all(n.LagWatches(40*time.Second), (&stage{trial: o.trial}).always(world.Lose, step(nil, "clock.read", n.Host)))
	o.setClocks()
	o.probeFor(between(o.r, time.Second, 20*time.Second))
	o.rearrange()
	undo()
	o.delayBy(30 * time.Second)
	o.rightFrom.running = o.now().running + settling
}

// loseQuorum sets the clocks while nothing can be published.
func (o *oracle) loseQuorum() {
	const election = 15 * time.Second
	length := between(o.r, time.Second, 50*time.Second)
	o.note("etcd has no quorum", length)
	regain := o.LoseQuorum()
	o.setClocks()
	time.Sleep(length)
	if regain(); o.r.IntN(2) == 0 {
		o.reboot()
	}
	time.Sleep(election)
	o.awaitService()
	o.delayBy(length + election)
	o.rightFrom.running = o.now().running + settling
}
