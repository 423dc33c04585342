package clustertest_test

import (
	"errors"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/test/clustertest"
)

// B210. The table is altered just after the guard has looked at it.
func TestBugAGuardedChangeHoldsOnlyForTheDefinitionThatWasJudged(t *testing.T) {
	r := start(t, clustertest.Options{})
	errProtected := errors.New("it is protected")
	for name, destroy := range map[string]func(*tern.Client, string) error{
		"drop": func(c *tern.Client, table string) error { return c.DropRows(r.ctx, table, tern.All()) },
		"rule": func(c *tern.Client, table string) error {
			return c.AlterTable(r.ctx, table, tern.SetRule("f", tern.Rule{MaxAge: time.Hour}))
		},
		"delete": func(c *tern.Client, table string) error {
			deletes := []tern.Mutation{tern.DeleteRow()}
			_, err := c.Table(table).CheckAndMutate(r.ctx, key(1), tern.Filter{}, deletes, deletes)
			return err
		},
	} {
		table := r.create(name)
		r.must(table.Apply(r.ctx, key(1), tern.Put("f", nil, 1000, []byte("old"))))
		for _, round := range []struct {
			protect bool
			err     error
			rows    int
		}{{true, errProtected, 1}, {false, nil, 0}} {
			r.must(r.client.AlterTable(r.ctx, name, tern.SetProtected(false)))
			looks := 0
			err := destroy(client.Derive(r.client, client.Options{Guard: func(seen *schema.Table) error {
				if looks++; looks == 1 {
					r.must(r.client.AlterTable(r.ctx, name, tern.SetProtected(round.protect)))
				}
				if seen.Protected {
					return errProtected
				}
				return nil
			}}), name)
			if rows := r.count(table); !errors.Is(err, round.err) || rows != round.rows || looks != 2 {
				t.Errorf("%s, protected meanwhile %v: it gave %v after %d looks, and left %d rows", name, round.protect, err, looks, rows)
			}
		}
	}
}

// B210. The master judged the drop before the table was protected, and its order arrives afterwards.
func TestBugATabletRefusesADropThatWasJudgedByAnEarlierDefinition(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	r.must(table.Put(r.ctx, key(1), "f", nil, nil))
	r.must(r.client.AlterTable(r.ctx, "t", tern.SetProtected(true)))
	row := r.rows(r.catalog(), "t")[0]
	for i, version := range []uint64{row.Schema - 1, row.Schema} {
		order := control.Order{Verb: control.DropRows, Rows: keys.Set{{}}, Tablets: []wire.Location{row.Location}, Version: version}
		r.must(second(control.Do.Call(r.ctx, r.pool, row.Owner.Addr, &control.For[control.Order]{Incarnation: row.Owner.Incarnation, Request: order})))
		if rows := r.count(table); rows != 1-i {
			t.Errorf("a drop for version %d left %d rows in a tablet of version %d", version, rows, row.Schema)
		}
	}
}
