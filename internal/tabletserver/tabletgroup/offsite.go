package tabletgroup

import (
	"context"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
)

// ServedState is a read of whole tablets, as rows and places in the log. It is what an off-site point is made of.
type ServedState struct {
	Tablets []ServedTablet
	Through ids.Position // It is durable.
	Flushed ids.Position // No tablet needs the log up to here, whether it is served or not.
}

// ServedTablet is a row, followed by the records for its keys from After+1 to ServedState.Through.
type ServedTablet struct {
	Row   *catalog.Row
	After ids.Position
}

// ServedState has every write to its tablets that was acknowledged before the call, by any server. It leaves out those that answer no reads.
//
// The position is taken first. A row that is committed after it has all the earlier records in its files, if it
// has changed anything but files. So each tablet is as it once was, without the commit lock being held throughout.
func (tg *Group) ServedState(ctx context.Context) (ServedState, error) {
	if err := tg.available(); err != nil {
		return ServedState{}, err
	}
	confirmation := tg.Log.Confirm()
	state := ServedState{Flushed: tg.keeper.flushedThrough()}
	tg.commits.Lock()
	state.Through = tg.Log.Last()
	tg.commits.Unlock()

	var all []*tabletState
	var read []ServedTablet
	for tab := range tg.all() {
		after := state.Through
		if _, oldest := tab.Data.Buffered(); oldest != 0 { // Before the row, which a flush installs first.
			after = min(after, oldest-1)
		}
		row := tab.Row()
		all, read = append(all, tab), append(read, ServedTablet{row, min(max(after, row.Replay.After), state.Through)})
	}
	tg.commits.Lock()
	for i, tab := range all {
		if tab.gate.Load() != nil { // Or it may have passed its memtables on, or be another server's by now.
			state.Tablets = append(read[:len(state.Tablets)], read[i])
		}
	}
	tg.commits.Unlock()

	if err := tg.Log.Wait(ctx, state.Through); err != nil {
		return ServedState{}, err
	}
	return state, tg.confirmed(ctx, confirmation)
}

// CommittedRows returns the rows of all tablets. The caller must not modify them.
func (tg *Group) CommittedRows() (rows []*catalog.Row) {
	for tab := range tg.all() {
		rows = append(rows, tab.Row())
	}
	return rows
}

// atItsPoint reports whether a row's horizon stands still at that of an off-site point, until the point's log has been replayed.
// A table that is restored without its rules so keeps the cells that have expired since.
func atItsPoint(row *catalog.Row) bool {
	return row.Replay.Writer.Imported() && row.Contents.Reached.Micros != 0
}

// replayEnv returns the Env in which a row's log is replayed.
func (tg *Group) replayEnv(row *catalog.Row) *tablet.Env {
	if atItsPoint(row) {
		return tg.Env.StoppedAt(row.Contents.Reached.Micros)
	}
	return tg.Env
}
