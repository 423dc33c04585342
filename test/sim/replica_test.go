package sim

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	follow "github.com/terntables/tern/internal/client/replica"
)

// TestReplicaSchedules follows a table from one cluster to another, through the faults of TestSchedules at both, and those of two followers.
func TestReplicaSchedules(t *testing.T) {
	withSomeSeeds(t, 64, func(t *testing.T, seed uint64, happened *tally) {
		r := rand.New(rand.NewPCG(seed, 64))
		first, second := someSetting(r, seed), someSetting(r, seed+1)
		simulate(t, first, func(tr *trial) {
			tr.diary.add("%+v\n%+v", first, second)
			tr.newPair(second, happened, []byte("b"), []byte("c1")).runSchedule(r, seed%2 == 0)
		})
	}, "a write at the source", "a read at the second site", "a refusal at the second site", "the sites were compared")
}

func (p *pair) runSchedule(r *rand.Rand, planned bool) {
	source, second := p.source, p.second
	tasks := []func(context.Context){p.bridge()}
	for _, group := range rowGroups {
		tasks = append(tasks, p.writer(group, fork(r)))
	}
	a, b, c, d := fork(r), fork(r), fork(r), fork(r)
	tasks = append(tasks, func(ctx context.Context) { p.keepAltering(ctx, a) })
	stopWriting := source.inBackground(tasks...)
	stopLooking := source.inBackground(p.keepLooking)
	time.Sleep(between(r, 0, 5*time.Second))
	config := follow.Config{WindowBytes: pick(r, []int64{2 << 10, 1 << 20}), Leg: time.Nanosecond}
	one, other := p.newFollower(config), p.newFollower(config)
	one.start()
	other.start()
	stopIntruding := source.inBackground(func(ctx context.Context) { p.keepIntruding(ctx, b) })
	stopHarming := source.inBackground(func(ctx context.Context) { one.suffer(ctx, c) }, func(ctx context.Context) { other.suffer(ctx, d) })

	var striking sync.WaitGroup
	for _, site := range []*trial{source, second} {
		r := fork(r)
		striking.Go(func() {
			time.Sleep(between(r, 0, 15*time.Second))
			site.strike(r, p.happened)
		})
	}
	striking.Wait()
	defer source.inBackground(source.giveUpDisksOf(unluckyStore(source, nil)), second.giveUpDisksOf(unluckyStore(second, nil)))()
	time.Sleep(20 * time.Second) // With sound sites the followers get further, and are struck at other steps.
	stopWriting()
	stopHarming()
	source.diary.add("THE FAULTS HAVE ENDED")
	source.eventually(serviceLimit, func(ctx context.Context) error {
		return source.admin.AlterTable(ctx, mirrored, tern.SetProtected(false))
	})
	sites := pick(r, [][2]*trial{{source, source}, {source, second}, {second, second}})
	p.awaitToken(second, second) // Otherwise the source may not know yet that it has a replica.
	stopWriting = source.inBackground(tasks[:len(tasks)-1]...)
	time.Sleep(time.Second)
	stopWriting()
	p.awaitToken(sites[0], sites[1])
	p.requireEqual()

	stopWriting = source.inBackground(tasks...)
	time.Sleep(between(r, 0, 8*time.Second))
	stopIntruding()
	p.failOver(planned, stopWriting)
	stopLooking()
	source.must(p.look(second.within(serviceLimit)))
	p.checkHistory()
}

// failOver promotes the table under load. No follower may change it after that.
func (p *pair) failOver(planned bool, stopWriting func()) {
	source, second := p.source, p.second
	var promotion *tern.Promotion
	var err error
	heal := func() {}
	if planned {
		promotion, err = second.admin.FailOver(second.within(repairLimit), mirrored, source.admin)
	} else {
		heal = all(p.followers[0].hosts[1].Pause(), p.followers[1].hosts[1].Pause())
		promotion, err = second.admin.Promote(second.within(serviceLimit), mirrored)
	}
	source.must(err)
	source.diary.add("PROMOTED: %+v", promotion)
	promoted, err := statesOf(second.within(serviceLimit), second.admin.Table(mirrored), "", "")
	source.must(err)
	p.happened.add("messages before the offset", int(p.checkOffsets()))
	stopWriting()
	heal()
	for _, f := range p.followers {
		source.must(f.result())
	}
	second.blackout(nil)()
	second.eventually(serviceLimit, func(ctx context.Context) error {
		later, err := statesOf(ctx, second.admin.Table(mirrored), "", "")
		if err == nil && !maps.Equal(later, promoted) {
			source.t.Errorf("the table has changed since its promotion, from %v to %v", promoted, later)
		}
		return err
	})
	if promotion.Lossless != planned {
		source.t.Errorf("the promotion says %+v", promotion)
	}
	if !planned {
		return
	}
	p.requireEqual()
	for kind := range kindsOfIntrusion {
		if err := p.intrude(source.within(serviceLimit), source.admin, kind); !errors.Is(err, tern.ErrPrecondition) {
			source.t.Errorf("the old site answered a change of kind %d with %v", kind, err)
		}
	}
}
