package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/client"
	follow "github.com/terntables/tern/internal/client/replica"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/sim/world"
)

// This file has the two cases in which a follower cannot take a row from one state of its source's straight to a later one.

var shortAge, longAge = tern.Rule{MaxAge: time.Minute}, tern.Rule{MaxAge: day}

func putAged(family string, age time.Duration) tern.Mutation {
	return tern.Put(family, nil, tern.At(time.Now().Add(-age)), nil)
}

// lengthenUnheard saves a cell of row a0 at the source, which the second site expires while its follower is down. It returns when the limit was changed.
func (p *pair) lengthenUnheard(f *followerProcess) time.Time {
	p.alter(tern.SetRule("all", shortAge))
	p.apply("a0", tern.DeleteRow(), putAged("all", 50*time.Second), putAt("two", 1))
	f.start()
	p.settle()
	f.kill()
	p.alter(tern.SetRule("all", longAge))
	defer time.Sleep(15 * time.Second)
	return time.Now()
}

func (p *pair) rowAt(site *trial, key string) (string, error) {
	row, err := site.admin.Table(mirrored).Get(site.within(serviceLimit), []byte(key))
	return stateOf(row, ""), err
}

func (p *pair) consistency(site *trial, token string) *wire.ConsistencyReply {
	reply, err := client.AskLeader(site.within(serviceLimit), client.Public.Inner(site.admin), wire.Consistency, &wire.ConsistencyRequest{Name: mirrored, Token: token})
	site.must(err)
	return reply
}

// B1015. The follower is killed before each of its checkpoints in turn. Every other time a write follows the longer limit.
func TestBugNoReadAndNoTokenPassesOverTheCellsThatALongerAgeLimitSaves(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		refused := 0
		for n := range 8 {
			p.lengthenUnheard(f)
			if n%2 == 1 {
				p.apply("a0", putAt("two", 2))
			}
			want, err := p.rowAt(p.source, "a0")
			p.source.must(err)
			token := p.consistency(p.source, "").Token
			f.killAt("advance-replica", 2+n)

			got, err := p.rowAt(p.second, "a0")
			table, undescribed := p.second.registry.Table(p.second.within(serviceLimit), mirrored)
			p.second.must(undescribed)
			if err != nil {
				refused++
				p.requireRefusal(err, "being mended")
			} else if table.Families.Find([]byte("all")).Rule.MaxAge == day && got != want && got != strings.Replace(want, `two:@2000="2" `, "", 1) {
				t.Errorf("%d: the second site has the longer limit and {%s}, and the source {%s}", n, got, want)
			}
			if got != want && (p.consistency(p.source, token).Consistent || p.consistency(p.second, token).Consistent) {
				t.Errorf("%d: a token is consistent, though the second site has {%s}, %v, and the source {%s}", n, got, err, want)
			}
			f.start()
			p.awaitToken(p.source, []*trial{p.source, p.second}[n/2%2])
			p.requireEqual()
			f.kill()
		}
		if refused == 0 {
			t.Error("no read was refused")
		}
	})
}

// B1015.
func TestBugAPromotionSaysThatItMayLackALongerAgeLimit(t *testing.T) {
	for n := 1; n <= 6; n++ {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			withPair(t, func(p *pair, f *followerProcess) {
				lengthened := p.lengthenUnheard(f)
				f.killAt("advance-replica", n)
				promotion, err := p.second.admin.Promote(p.second.within(serviceLimit), mirrored)
				p.second.must(err)
				if _, err := p.rowAt(p.second, "a0"); err != nil {
					t.Errorf("the promoted table cannot be read: %v", err)
				}
				if promotion.Broken == "" && promotion.CompleteUntil.After(lengthened) {
					p.requireEqual()
				}
			})
		})
	}
}

func TestAPlannedFailoverWaitsForTheCellsThatALongerAgeLimitSaves(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		p.lengthenUnheard(f)
		f.start()
		var promotion *tern.Promotion
		p.second.eventually(serviceLimit, func(ctx context.Context) (err error) {
			promotion, err = p.second.admin.FailOver(ctx, mirrored, p.source.admin)
			return err
		})
		if p.requireEqual(); !promotion.Lossless || promotion.Broken != "" || promotion.LagS > 10 {
			t.Errorf("the promotion says %+v", promotion)
		}
	})
}

// B1060. In each row, a version takes the place of a newer one while the old cells are being copied. If it came early, it would push the oldest out.
func TestBugCellsThatAreCopiedAgainPushNoVersionOut(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		const rows = 100
		two := tern.Rule{MaxVersions: 2}
		p.alter(tern.SetRule("two", tern.Rule{Union: []tern.Rule{two, shortAge}}))
		newest := tern.At(time.Now())
		oldest := newest - tern.Timestamp((45 * time.Second).Microseconds())
		for i := range rows {
			p.apply(fmt.Sprint(i), tern.Put("two", nil, newest, nil), tern.Put("two", nil, oldest, nil))
		}
		f.start()
		p.settle()
		f.kill()
		p.alter(tern.SetRule("two", tern.Rule{Union: []tern.Rule{two, longAge}}))
		time.Sleep(20 * time.Second)
		f.start()
		for i := range rows {
			time.Sleep(80 * time.Millisecond)
			p.apply(fmt.Sprint(i), tern.DeleteVersions("two", nil, newest, newest+1), tern.Put("two", nil, oldest+1000, nil))
		}
		p.settle()
	})
}

// B1017. The source takes the totals in one write. With a delete for each they are too many bytes for one, since the key counts in each.
func TestBugNobodyReadsARowThatIsWrittenInParts(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		ctx := p.source.within(serviceLimit)
		key, totals := writeInTwoParts()
		f.start()
		p.settle()
		p.apply(string(key), totals...)
		for ; ; time.Sleep(time.Millisecond) {
			row, err := p.second.admin.Table(mirrored).Get(ctx, key)
			if err != nil {
				p.requireRefusal(err, "being mended")
				break
			} else if len(row.Cells) > 0 {
				p.second.must(fmt.Errorf("no read was refused, and the second site shows %d of %d totals", len(row.Cells), len(totals)))
			}
		}
		f.kill()()
		p.settle()
	})
}

// writeInTwoParts returns a write that a source takes at once, and its replica does not.
func writeInTwoParts() (key []byte, totals []tern.Mutation) {
	key = bytes.Repeat([]byte("k"), cell.MaxRowKeyBytes)
	for i := range cell.MaxRowBytes / len(key) * 6 / 10 {
		totals = append(totals, tern.Add("sum", fmt.Append(nil, i), 0, 1))
	}
	return key, totals
}

// holdFirst runs work, and returns when that has led to a call of a method. The call stands still until finish, which returns work's error.
func (tr *trial) holdFirst(method string, work func() error) (finish func() error) {
	held, released, ended := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	release := sync.OnceFunc(func() { close(released) })
	var taken atomic.Bool
	stop := tr.Intercept(func(s world.Step) world.Fate {
		if s.What == method && s.Begins && !taken.Swap(true) {
			close(held)
			<-released
		}
		return world.Proceed
	})
	tr.t.Cleanup(release)
	go func() { ended <- work() }()
	<-held
	return func() error {
		stop()
		release()
		return <-ended
	}
}

// B1017.
func TestBugNoBackupAndNoPointHasARowThatIsWrittenInParts(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		p.second.startCopy(onRequest)
		f.start()
		p.settle()
		f.kill()
		key, totals := writeInTwoParts()
		p.apply(string(key), totals...)
		time.Sleep(10 * time.Second) // The next follower need not stand by.
		backUp := func() error {
			_, err := p.second.admin.CreateBackup(p.second.within(serviceLimit), "saved", mirrored, time.Time{})
			return err
		}
		finish := p.second.holdFirst("control.do", backUp)
		f.killAt("write", 1)
		if err := finish(); !strings.Contains(fmt.Sprint(err), "in parts") {
			t.Errorf("a backup that began before the gap gave %v", err)
		}
		_, err := p.second.admin.SyncOffsite(p.second.within(serviceLimit))
		if status := fmt.Sprint(p.second.offsiteStatus()); err == nil || !strings.Contains(status, "in parts") {
			t.Errorf("a point during the gap gave %v, and the status is %s", err, status)
		}
		f.start()
		p.settle()
		p.second.must(backUp())
		p.second.syncCopy()
	})
}

// B1250. The round begins before the replica exists, and hears of its tablets before its first copy has ended.
func TestBugAPointLeavesOutAReplicaThatWasSeededDuringItsRound(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		all := &sites{trial: p.second, others: []*trial{p.source}}
		defer all.destroyAll()
		all.url = p.second.startCopy(onRequest)
		p.apply("a0", putAt("all", 1))
		p.apply("c0", putAt("all", 1))
		finish := p.second.holdFirst("control.ship", func() error {
			_, err := p.second.admin.SyncOffsite(p.second.within(repairLimit))
			return err
		})
		f.killAt("write", 1)
		time.Sleep(10 * time.Second)
		f.start()
		p.settle()
		p.second.must(finish())
		site := all.restore(p.second.bucket, offsite.Choice{URL: all.url})
		for _, key := range []string{"a0", "c0"} {
			if row, err := p.rowAt(site, key); !errors.Is(err, tern.ErrNotFound) && row != `all:@1000="1" ` {
				t.Errorf("the point has row %s as {%s}, %v", key, row, err)
			}
		}
	}, []byte("b"))
}

// B1017.
func TestBugAReplicaCannotBeFollowed(t *testing.T) {
	withPair(t, func(p *pair, f *followerProcess) {
		f.start()
		p.settle()
		p.second.must(p.second.admin.EnableStream(p.second.within(serviceLimit), mirrored, day))
		f.kill()
		p.source.must(p.source.admin.DropTable(p.source.within(serviceLimit), mirrored))
		back := (&pair{source: p.second, second: p.source, followers: p.followers}).newFollower(follow.Config{})
		back.start()
		if err := back.result(); !strings.Contains(fmt.Sprint(err), "is itself a replica") {
			t.Errorf("a follower of the replica ended with %v", err)
		}
	})
}
