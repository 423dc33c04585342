package sim

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/rpc/wire"
)

// chore is something that an operator does to the traffic's tables, and that
// must change no answer. It may well be refused.
type chore struct {
	name string
	do   func(ctx context.Context, tr *trial, r *rand.Rand, table string, key []byte) error
}

var chores = []chore{
	{"split", func(ctx context.Context, tr *trial, _ *rand.Rand, table string, key []byte) error {
		return tr.admin.Split(ctx, table, key)
	}},
	{"move", func(ctx context.Context, tr *trial, r *rand.Rand, table string, key []byte) error {
		return tr.admin.Move(ctx, table, key, pick(r, tr.servers).Name)
	}},
	{"merge", func(ctx context.Context, tr *trial, _ *rand.Rand, table string, key []byte) error {
		return tr.admin.Merge(ctx, table, key)
	}},
	{"flush", func(ctx context.Context, tr *trial, _ *rand.Rand, table string, _ []byte) error {
		return tr.admin.Flush(ctx, table)
	}},
	{"compact", func(ctx context.Context, tr *trial, _ *rand.Rand, table string, _ []byte) error {
		return tr.admin.Compact(ctx, table)
	}},
	{"alter", func(ctx context.Context, tr *trial, r *rand.Rand, table string, _ []byte) error {
		rule := tern.Rule{MaxVersions: r.IntN(3)}
		return tr.admin.AlterTable(ctx, table, pick(r, []tern.Change{tern.AddFamily("x", rule), tern.SetRule("x", rule), tern.DropFamily("x")}))
	}},
	{"drop no rows", func(ctx context.Context, tr *trial, _ *rand.Rand, table string, key []byte) error {
		return tr.admin.DropRows(ctx, table, tern.Prefix(tern.After(key)))
	}},
	{"flush the catalog", func(ctx context.Context, tr *trial, r *rand.Rand, _ string, _ []byte) error {
		return tr.orderCatalog(ctx, r, control.Order{Verb: pick(r, []control.Verb{control.Flush, control.Compact})})
	}},
	{"move the catalog", func(ctx context.Context, tr *trial, r *rand.Rand, _ string, _ []byte) error {
		return tr.orderCatalog(ctx, r, control.Order{Verb: control.Release})
	}},
	{"split the catalog", func(ctx context.Context, tr *trial, r *rand.Rand, table string, _ []byte) error {
		record, err := tr.registry.Table(ctx, table)
		tablets, _ := tr.admin.Tablets(ctx, table)
		if err != nil || len(tablets) == 0 {
			return errors.New("the table's tablets are not to be had")
		}
		return tr.orderCatalog(ctx, r, control.Order{Verb: control.Split, Keys: [][]byte{wire.CatalogKey(record.ID, pick(r, tablets).Start)}})
	}},
}

func pick[T any](r *rand.Rand, from []T) T { return from[r.IntN(len(from))] }

// keepDoingChores does one after another, until ctx ends.
func (tr *trial) keepDoingChores(ctx context.Context, r *rand.Rand, done *tally) {
	for backoff.Sleep(ctx, between(r, 0, 800*time.Millisecond)) == nil {
		c := pick(r, chores)
		table, key := tr.traffic.SomePlace(r)
		tr.diary.add("%s %s at %s", c.name, table, key)
		ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
		if err := c.do(ctx, tr, r, table, key); err == nil {
			done.add(c.name, 1)
		}
		cancel()
	}
}

func between(r *rand.Rand, least, most time.Duration) time.Duration {
	return least + time.Duration(r.Int64N(int64(most-least)))
}

// someTimeout is often so short that a call is given up halfway.
func someTimeout(r *rand.Rand) time.Duration {
	return between(r, 0, pick(r, []time.Duration{30 * time.Millisecond, 3 * time.Second, 15 * time.Second}))
}

// orderCatalog does to a tablet of the catalog what the master would to a far larger one.
func (tr *trial) orderCatalog(ctx context.Context, r *rand.Rand, order control.Order) error {
	roots, err := tr.registry.Roots(ctx)
	if err != nil {
		return err
	}
	return tr.order(ctx, order, pick(r, roots).Location)
}

// order goes straight to the owner of some tablets.
func (tr *trial) order(ctx context.Context, order control.Order, tablets ...wire.Location) error {
	owner := tablets[0].Owner
	order.Tablets = tablets
	reply, err := control.Do.Call(ctx, tr.pool, owner.Addr, &control.For[control.Order]{Incarnation: owner.Incarnation, Request: order})
	if err == nil && len(reply.Done) == 0 {
		err = fmt.Errorf("%s did not carry out the order: %+v", owner.Name, *reply)
	}
	return err
}

// scratch is a table that one client creates, fills, drops rows of, and drops.
type scratch struct {
	*trial
	r      *rand.Rand
	done   *tally
	name   string
	reader *tern.Client // Another than the one that drops the table, so it is not told.

	// For each row that was ever sent, whether it is there. It is left out if
	// nobody can know, as it is for ever once an unknown change has touched it.
	there    map[string]bool
	doubtful []string // The prefixes of drops whose outcome is unknown.
	sent     int
}

// keepScratching goes through one table after another, until ctx ends.
func (tr *trial) keepScratching(ctx context.Context, r *rand.Rand, done *tally) {
	for n := 0; backoff.Sleep(ctx, between(r, 0, time.Second)) == nil; n++ {
		s := &scratch{trial: tr, r: r, done: done, name: fmt.Sprint("scratch-", n), reader: tr.traffic.Admin(), there: map[string]bool{}}
		definition := tern.Schema{Name: s.name, Families: []tern.Family{{Name: "f"}}}
		if s.call(ctx, "create", func(ctx context.Context) error {
			return tr.admin.CreateTable(ctx, definition, []byte("b"), []byte("c5"))
		}) != nil {
			continue
		}
		for i := r.IntN(12); i > 0 && backoff.Sleep(ctx, between(r, 0, 200*time.Millisecond)) == nil; i-- {
			pick(r, []func(context.Context){s.write, s.write, s.dropRows, s.merge})(ctx)
			s.read(ctx)
		}
		s.drop(ctx)
	}
}

func (s *scratch) call(ctx context.Context, what string, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, between(s.r, 0, 15*time.Second))
	defer cancel()
	err := f(ctx)
	if s.diary.add("%s: %s: %v", s.name, what, err); err == nil {
		s.done.add("scratch table: "+what, 1)
	}
	return err
}

func (s *scratch) write(ctx context.Context) {
	for range 3 {
		s.sent++
		row := fmt.Sprintf("%c%d-%d", 'a'+s.r.IntN(3), s.r.IntN(10), s.sent)
		err := s.call(ctx, "write", func(ctx context.Context) error { return s.reader.Table(s.name).Put(ctx, []byte(row), "f", nil, nil) })
		if errors.Is(err, tern.ErrRefused) || err == nil && !slices.Contains(s.doubtful, row[:1]) {
			s.there[row] = err == nil
		}
	}
}

func (s *scratch) dropRows(ctx context.Context) {
	prefix := string(rune('a' + s.r.IntN(3)))
	err := s.call(ctx, "drop rows", func(ctx context.Context) error { return s.admin.DropRows(ctx, s.name, tern.Prefix([]byte(prefix))) })
	if errors.Is(err, tern.ErrRefused) {
		return
	}
	if err != nil {
		s.doubtful = append(s.doubtful, prefix)
	}
	for row, there := range s.there {
		if there && row[:1] == prefix {
			if s.there[row] = false; err != nil {
				delete(s.there, row)
			}
		}
	}
}

func (s *scratch) merge(ctx context.Context) {
	_ = s.call(ctx, "merge", func(ctx context.Context) error { return s.admin.Merge(ctx, s.name, []byte("b")) })
}

func (s *scratch) read(ctx context.Context) {
	seen := map[string]bool{}
	err := s.call(ctx, "read", func(ctx context.Context) error {
		for row, err := range s.reader.Table(s.name).Scan(ctx, tern.All()) {
			if err != nil {
				return err
			}
			seen[string(row.Key)] = true
		}
		return nil
	})
	if errors.Is(err, tern.ErrNotFound) {
		s.t.Errorf("%s was created and not dropped: %v", s.name, err)
	}
	for row, there := range s.there {
		if err == nil && seen[row] != there {
			s.t.Errorf("at %v, row %s of %s: seen is %t, and should be %t", s.record.Now(), row, s.name, seen[row], there)
		}
	}
}

func (s *scratch) drop(ctx context.Context) {
	if s.call(ctx, "drop", func(ctx context.Context) error { return s.admin.DropTable(ctx, s.name) }) != nil {
		return
	}
	table, row := s.reader.Table(s.name), []byte("a")
	if s.call(ctx, "use after the drop", pick(s.r, []func(context.Context) error{
		func(ctx context.Context) error { return table.Put(ctx, row, "f", nil, nil) },
		func(ctx context.Context) error { _, err := table.Get(ctx, row); return err },
	})) == nil {
		s.t.Errorf("at %v, %s was still served after it had been dropped", s.record.Now(), s.name)
	}
}
