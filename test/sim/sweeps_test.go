package sim

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/test/sim/world"
)

// No server comes or goes, so nothing asks for a search.
func TestASweepFindsWhatNothingAnnounces(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		time.Sleep(15 * time.Second) // The searches that follow the start have ended.
		before := st.rows(notes)[0].Schema
		stop := st.always(world.Lose, step(st.master.Host, string(control.Do), nil))
		if st.admin.AlterTable(st.within(time.Second), notes, tern.AddFamily("x", tern.Rule{})) == nil {
			st.t.Fatal("the change was seen through, which proves nothing")
		}
		time.Sleep(time.Second)
		stop()
		st.eventually(21*time.Second, func(context.Context) error {
			for _, row := range st.rows(notes) {
				if row.Schema == before {
					return fmt.Errorf("%v has not been altered", row.Range)
				}
			}
			return nil
		})
	})
}

// createStuck begins to create a table, and returns once the master waits to read its rows.
func (st *stage) createStuck() (release func(), outcome <-chan error) {
	release = st.always(world.Late, step(st.master.Host, string(catalog.List), nil))
	ended := make(chan error, 1)
	go func() {
		ended <- st.admin.CreateTable(st.within(serviceLimit), tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}}}, []byte("m"))
	}()
	time.Sleep(time.Second)
	if len(ended) > 0 {
		st.t.Fatalf("the creation has not waited: %v", <-ended)
	}
	return release, ended
}

// B890.
func TestBugACreationThatOutlastsItsLeaderSaysSo(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		release, outcome := st.createStuck()
		ctx := st.within(serviceLimit)
		masters, err := st.registry.Masters(ctx)
		st.must(err)
		for _, m := range masters {
			if m.Name == st.master.Name {
				st.must(st.Store().Revoke(ctx, m.Lease))
			}
		}
		err = <-outcome
		if release(); err == nil || errors.Is(err, tern.ErrRefused) || !strings.Contains(err.Error(), st.master.Name+" stopped leading") {
			st.t.Errorf("the outcome is: %v", err)
		}
		st.must(st.admin.Table("t").Put(ctx, []byte("z"), "f", nil, nil)) // The next leader has it served.
	})
}

func TestACreationOutlastsAMoveOfTheCatalog(t *testing.T) {
	onStage(t, calm(), func(st *stage) {
		release, outcome := st.createStuck()
		ctx := st.within(serviceLimit)
		roots, err := st.registry.Roots(ctx)
		st.must(err)
		st.must(st.order(ctx, control.Order{Verb: control.Release}, roots[0].Location))
		release()
		st.must(<-outcome)
	})
}
