package bridge

// A bridge with a share acknowledges the other shares' messages without writing them. That is safe only if each of those
// has a session that holds them too. So the first bridge of a group makes all its sessions before any takes a message,
// and records the plan by which it did. A bridge with another plan is refused, and one that does not run is reported.

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
)

const (
	// MaxShares bounds the sessions that a mistyped number could leave at the broker.
	MaxShares = 64

	groupFamily = "group"
	// foundingTimeout is how long a bridge waits for another that has begun to make the sessions, and may have died.
	foundingTimeout = 2 * StartTimeout
	foundingPoll    = 100 * time.Millisecond
	// Each bridge writes a new value to its column every beatEvery. It is absent once that has not changed for absentAfter.
	beatEvery   = 5 * time.Second
	absentAfter = 30 * time.Second
)

var planColumn, founderColumn = []byte("plan"), []byte("founder")

// Group is the bridges that share a subscription. Its record is a row in the table TABLE-shares.
type Group struct {
	Name string
	Plan string // The flags on which they must agree.
	// MakeSessions gives every share a session that has the subscription. It may be repeated.
	MakeSessions func(context.Context) error

	bridge *Bridge
	table  *tern.Table
}

// Join returns once every share of the plan has a session. It then watches the others until ctx ends.
func (g *Group) Join(ctx context.Context, b *Bridge) error {
	name := b.Table + "-shares"
	g.bridge, g.table = b, b.Client.Table(name)
	var plan string
	err := b.prepareTable(ctx, name, groupFamily)
	if err == nil {
		plan, err = g.agree(ctx)
	}
	if err != nil {
		return fmt.Errorf("joining the other shares, by table %s: %w", name, withRemedy(err, name, groupFamily, "read and write"))
	}
	if plan != g.Plan {
		return fmt.Errorf("this bridge has %s, and the others of its group have %s, so messages would be skipped. Give it the same. "+
			"To change them, start all the new shares under another --client-id, and stop the old ones once their lag is zero", g.Plan, plan)
	}
	beats := make([]beat, b.Shares)
	g.callRoll(ctx, beats)
	go func() {
		for backoff.Sleep(ctx, beatEvery) == nil {
			if absent := g.callRoll(ctx, beats); len(absent) > 0 {
				b.absentLog.Do(func() {
					b.Log.Warn("some shares do not run, and their messages wait at the broker: start them", "shares", absent)
				})
			}
		}
	}()
	return nil
}

// agree returns the group's plan, which is this bridge's if it is the first.
func (g *Group) agree(ctx context.Context) (string, error) {
	for began := time.Now(); ; {
		row, err := g.table.Get(ctx, []byte(g.Name))
		if plan, found := row.Value(groupFamily, planColumn); err != nil || found {
			return string(plan), err
		}
		// Only one makes the sessions, since it would take over that of a bridge which runs.
		taken, err := g.putIfAbsent(ctx, founderColumn, g.share(g.bridge.Share))
		if err == nil && taken && time.Since(began) < foundingTimeout {
			err = backoff.Sleep(ctx, foundingPoll)
		} else if err == nil {
			err = g.found(ctx)
		}
		if err != nil {
			return "", err
		}
	}
}

func (g *Group) found(ctx context.Context) error {
	if err := g.MakeSessions(ctx); err != nil {
		_ = g.table.Apply(ctx, []byte(g.Name), tern.DeleteColumn(groupFamily, founderColumn)) // Otherwise the next one waits.
		return err
	}
	_, err := g.putIfAbsent(ctx, planColumn, g.Plan)
	return err
}

func (g *Group) putIfAbsent(ctx context.Context, column []byte, value string) (present bool, _ error) {
	put := tern.Put(groupFamily, column, tern.ServerTime, []byte(value))
	return g.table.CheckAndMutate(ctx, []byte(g.Name), tern.Column(groupFamily, column), nil, []tern.Mutation{put})
}

func (g *Group) share(k uint64) string { return fmt.Sprintf("%d/%d", k+1, g.bridge.Shares) }

// beat is the last value that was seen in a share's column. No clocks are compared.
type beat struct {
	value   string
	changed time.Time
}

// callRoll shows that this bridge runs, and returns the shares that do not. It judges none while the cluster is down.
func (g *Group) callRoll(ctx context.Context, beats []beat) (absent []string) {
	ctx, cancel := context.WithTimeout(ctx, absentAfter)
	defer cancel()
	// The plan is written again, in case somebody has deleted the row.
	err := g.table.Apply(ctx, []byte(g.Name), tern.Put(groupFamily, planColumn, tern.ServerTime, []byte(g.Plan)),
		tern.Put(groupFamily, []byte(g.share(g.bridge.Share)), tern.ServerTime, []byte(rand.Text())))
	if err != nil {
		return nil
	}
	row, err := g.table.Get(ctx, []byte(g.Name))
	if err != nil {
		return nil
	}
	for k := range g.bridge.Shares {
		if value, _ := row.Value(groupFamily, []byte(g.share(k))); string(value) != beats[k].value {
			beats[k] = beat{string(value), time.Now()}
		}
		if beats[k].value == "" || time.Since(beats[k].changed) > absentAfter {
			absent = append(absent, g.share(k))
		}
	}
	g.bridge.absentShares.Store(int64(len(absent)))
	return absent
}
