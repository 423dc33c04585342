package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// leadUnheard has a new leader publish the time and die, with no word to any server. It calls between while no master runs,
// and meanwhile once that leader has published.
func (v *versions) leadUnheard(between, meanwhile func()) (undo func()) {
	restart := (&stage{trial: v.trial}).killMasters()
	time.Sleep(10 * time.Second)
	before, err := v.registry.Time(v.ctx)
	v.must(err)
	heal := v.Cut(hostsOf(v.masters...), hostsOf(v.servers...))
	between()
	restart()
	v.eventually(serviceLimit, func(ctx context.Context) error {
		now, err := v.registry.Time(ctx)
		if err == nil && now.At == before.At {
			return errors.New("no master has published the time")
		}
		return err
	})
	meanwhile()
	return all(heal, (&stage{trial: v.trial}).killMasters())
}

// lagServers holds up etcd's news to every server.
func (v *versions) lagServers() (undo func()) {
	var each []func()
	for _, n := range v.servers {
		each = append(each, n.LagWatches(4*time.Second))
	}
	return all(each...)
}

// requireTimelyExpiry writes cells that live for two seconds, and reads each before and after.
func (v *versions) requireTimelyExpiry() {
	for range 5 {
		v.putFleeting()
		time.Sleep(1800 * time.Millisecond)
		v.requireFleeting(1, "within its age limit")
		time.Sleep(1700 * time.Millisecond)
		v.requireFleeting(0, "well after it has expired")
	}
}

// B38. The servers' news is late from before the step, so no publication tells them the time either.
func TestBugNoServerHearsAStepForwardInTime(t *testing.T) {
	const step = 1500 * time.Millisecond
	for name, lead := range map[string]func(v *versions) (undo func()){
		"followed": func(v *versions) func() {
			return v.leadUnheard(func() { skew(step, v.nodes()...) }, func() {})
		},
		"confirmed": func(v *versions) func() {
			return v.leadUnheard(func() {}, func() {
				skew(time.Minute, v.nodes()...)
				v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now()) })
			})
		},
		"confirmed as etcd loses its quorum": func(v *versions) func() {
			return v.leadUnheard(func() {}, func() {
				v.eventually(serviceLimit, func(ctx context.Context) error { return v.admin.ConfirmTime(ctx, time.Now()) })
				skew(step, v.nodes()...)
				v.must(v.admin.ConfirmTime(v.within(serviceLimit), time.Now()))
				time.AfterFunc(3*time.Second, v.LoseQuorum())
			})
		},
		"on a new course": func(v *versions) func() {
			var course int64
			return v.leadUnheard(func() {
				skew(step, v.nodes()...)
				for _, n := range slices.Concat(v.masters, v.stores) {
					n.RunOn(v.NewHost("rebooted-" + n.Name))
				}
				record, err := v.registry.Time(v.ctx)
				v.must(err)
				course = record.Course
			}, func() {
				time.Sleep(35 * time.Second) // For the clocks to agree.
				if record, err := v.registry.Time(v.ctx); err != nil || record.Course == course {
					v.must(fmt.Errorf("the course is the same: %w", err))
				}
			})
		},
		"with no witness": func(v *versions) func() {
			return v.leadUnheard(func() { skew(step, v.nodes()...) }, func() {
				time.Sleep(2 * time.Second)
				for _, n := range v.stores {
					n.SkewUptime(-5 * time.Second)
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				v.putFleeting()
				defer v.lagServers()()
				defer lead(v)()
				time.Sleep(20 * time.Second)
				v.requireTimelyExpiry()
			})
		})
	}
}

// B38. The servers' clocks are a day fast, so they hold nothing back, and the record seems to tell of a step forward.
func TestNoServerTakesAStepThatTheWitnessesDoNotProve(t *testing.T) {
	skewUptimes := func(d time.Duration, nodes ...*node) {
		for _, n := range nodes {
			n.SkewUptime(d)
		}
	}
	for name, lead := range map[string]func(v *versions) (undo func()){
		"uptimes that stood still": func(v *versions) func() {
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
		"and that leapt afterwards": func(v *versions) func() {
			defer skewUptimes(time.Hour, v.stores...)
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
		"one of them with its clock": func(v *versions) func() {
			defer func() { skew(time.Hour, v.stores[0]) }()
			defer skewUptimes(time.Hour, v.stores[0])
			return v.leadUnheard(func() { skewUptimes(-1500*time.Millisecond, slices.Concat(v.masters, v.stores)...) }, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				skew(day, v.servers...)
				time.Sleep(5 * time.Second)
				defer v.lagServers()()
				defer lead(v)()
				for range 400 {
					time.Sleep(50 * time.Millisecond)
					watermark, err := v.registry.Watermark(v.ctx)
					v.must(err)
					if early := time.Until(time.UnixMicro(watermark.Micros)); early > 0 {
						v.must(fmt.Errorf("the watermark is %v early", early))
					}
				}
			})
		})
	}
}

// B38. A server does not go beyond the clocks, since they may have been set back. But its own is not the only one.
func TestBugASlowClockHidesALateWatermarkWithoutALeader(t *testing.T) {
	for _, since := range []string{"before the last poll", "after it"} {
		t.Run(since, func(t *testing.T) {
			onClocks(t, calm(), func(v *versions) {
				v.createFleeting()
				v.putFleeting()
				owner := v.named((&stage{trial: v.trial}).rows(fleeting)[0].Owner.Name)
				if since == "after it" {
					time.AfterFunc(10*time.Second, func() { skew(-time.Minute, owner) })
				} else {
					skew(-time.Minute, owner)
				}
				time.Sleep(5 * time.Second)
				defer (&stage{trial: v.trial}).killMasters()()
				defer v.lagServers()()
				time.Sleep(20 * time.Second)
				v.requireTimelyExpiry()
			})
		})
	}
}

// B38. With no leader, every clock but one storage node's is set back. Nothing more may expire, and no read may wait.
func TestTheWatermarkStandsStillWhenTheClocksGoBackWithoutALeader(t *testing.T) {
	onClocks(t, calm(), func(v *versions) {
		v.createFleeting()
		defer (&stage{trial: v.trial}).killMasters()()
		time.Sleep(10 * time.Second)
		v.putFleeting()
		defer skew(-time.Minute, slices.Concat(v.servers, v.stores[1:])...)()
		for range 20 {
			time.Sleep(500 * time.Millisecond)
			began := time.Now()
			v.requireFleeting(1, "with the clocks set back")
			if took := time.Since(began); took > time.Second {
				v.must(fmt.Errorf("a read took %v", took))
			}
		}
	})
}
