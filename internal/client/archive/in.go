package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

const (
	// maxUnknown is how often one block is sent again for want of an answer.
	maxUnknown = 10
	// maxCutBytes keeps the request that creates the draft well within a frame.
	maxCutBytes = 128 << 20
	// doneFamily is the ledger's only one.
	doneFamily = "done"
)

// arrival makes a table out of a copy.
//
// The cells are written to a draft, which has no rules, and each piece that is in is
// noted in a ledger. Both are tables, so any machine can go on with the job, and the
// place is only read. Anybody may change the draft meanwhile, so a backup of it is read
// through. If that has the copy's cells, it is restored under the real name, which
// copies no data. Every step may be taken twice.
type arrival struct {
	*Job
	*manifest
	client        *client.Client
	draft, ledger string
	draftID       ids.Table
	digest        atomic.Uint64 // Of the pieces that are in.
}

var errSpoilt = errors.New("rows or families were changed or lost in it meanwhile")

// In makes a new table out of the copy in the place.
func (j *Job) In(ctx context.Context, c *client.Client, table string, keepRules bool) error {
	if err := schema.CheckTableName(table); err != nil {
		return err
	}
	m, err := getManifest(ctx, j.Place)
	if err != nil {
		return err
	}
	j.Source, j.Started = m.Backup.Table, time.UnixMicro(min(m.Backup.Started, cmp.Or(m.Backup.CurrentAt, m.Backup.Started))).UTC()
	draft := "_copy-in." + sum([]byte(m.id() + table))[:12]
	a := &arrival{Job: j, manifest: m, client: c, draft: draft, ledger: draft + ".done"}

	found, err := c.Describe(ctx, table)
	if errs.Is(err, errs.NotFound) {
		found, err = a.loadAndRestore(ctx, table, keepRules)
	} else if err == nil {
		if _, err = c.Backup(ctx, draft); errs.Is(err, errs.NotFound) || found.Backup == nil || found.Backup.Name != draft {
			return errs.New(errs.Exists, "table %q already exists: drop it first, or choose another name", table)
		}
	}
	if err == nil && keepRules && !a.hasRules(found) { // A run without the rules has restored it.
		if found.Protected {
			return errs.New(errs.Precondition,
				"table %q is in, and has been protected since, so it was not given rules that may expire its cells: finish the job without them", table)
		}
		_, err = c.AlterTable(ctx, &wire.AlterTableRequest{Name: table, Changes: a.changes(schema.Update)})
	}
	if err == nil {
		err = a.setLimits(ctx, found, keepRules)
	}
	if err == nil {
		err = a.tidy(ctx)
	}
	if err != nil && a.draftID != 0 {
		err = fmt.Errorf("%w\nThe same command goes on from here. To give up, drop the tables %s and %s", err, a.draft, a.ledger)
	}
	return err
}

// setLimits gives the table what its draft could not have. A limit on size or timestamps would stop the load, and tiering needs the rules.
func (a *arrival) setLimits(ctx context.Context, table *schema.Table, keepRules bool) error {
	request := &wire.AlterTableRequest{Name: table.Name}
	if table.MaxBytes == 0 && a.MaxBytes != 0 {
		request.MaxBytes = &a.MaxBytes
	}
	if keepRules && table.TierAfter == 0 && a.TierAfter != 0 {
		request.TierAfter = &a.TierAfter
	}
	if table.MaxFuture == 0 && a.MaxFuture != 0 {
		request.MaxFuture = &a.MaxFuture
	}
	if request.MaxBytes == nil && request.TierAfter == nil && request.MaxFuture == nil {
		return nil
	}
	_, err := a.client.AlterTable(ctx, request)
	return err
}

func unless(kind errs.Kind, err error) error {
	if errs.Is(err, kind) {
		return nil
	}
	return err
}

// changes creates the families without their rules, or updates them to have those.
func (a *arrival) changes(op schema.Op) (changes []schema.Change) {
	for _, f := range a.Families {
		change := schema.Change{Op: op, Family: f.Name, Aggregate: f.Aggregate, Type: f.Type}
		if op == schema.Update {
			change.Rule = f.Rule
		}
		changes = append(changes, change)
	}
	return changes
}

// hasRules reports whether a table's families have the copy's rules.
func (a *arrival) hasRules(table *schema.Table) bool {
	return slices.EqualFunc(table.Families, a.Families, func(has, want schema.Family) bool {
		return has.Name == want.Name && bytes.Equal(codec.Marshal(has.Rule), codec.Marshal(want.Rule))
	})
}

// loadAndRestore has the table born with its rules. One that has split into many tablets may not be given large rules later.
func (a *arrival) loadAndRestore(ctx context.Context, table string, keepRules bool) (*schema.Table, error) {
	err := a.load(ctx)
	if errors.Is(err, errSpoilt) {
		err = a.load(ctx)
	}
	if err != nil {
		return nil, err
	}
	request := &wire.RestoreTableRequest{Name: table, Backup: a.draft, Offsets: &a.Offsets}
	if keepRules {
		request.Changes = a.changes(schema.Update)
	}
	return a.client.RestoreTable(ctx, request)
}

// instance returns the backup's, unless this cluster takes no calls under that. The table has it from its draft.
func (a *arrival) instance(ctx context.Context) (schema.Instance, error) {
	if a.Backup.Instance == "" {
		return "", nil
	}
	status, err := a.client.Status(ctx)
	if err != nil || !status.Instances.Takes(a.Backup.Instance, status.Instance) {
		return "", err
	}
	return a.Backup.Instance, nil
}

// load fills the draft, and makes a backup of it that has just what the copy has.
func (a *arrival) load(ctx context.Context) error {
	instance, err := a.instance(ctx)
	if err != nil {
		return err
	}
	// Half, so that a later run can still give the table its rules once the draft has split.
	mostCuts := min(wire.MaxCuts, wire.MaxDefinitionBytes/2/len(codec.Marshal(a.Families)))
	cuts := wire.Cuts{}.Append(fewEnough(a.Cuts, mostCuts, maxCutBytes)...)
	for _, request := range []*wire.CreateTableRequest{
		{Name: a.draft, Origin: a.Backup.Table, Families: a.changes(schema.Create), Cuts: cuts, NoBloomFilters: a.NoBloomFilters},
		{Name: a.ledger, Families: []schema.Change{{Op: schema.Create, Family: doneFamily}}},
	} {
		request.Instance = instance
		if _, err := a.client.CreateTable(ctx, request); unless(errs.Exists, err) != nil {
			return err
		}
	}
	draft, err := a.client.Describe(ctx, a.draft)
	if err != nil {
		return err
	}
	a.draftID = draft.ID
	a.digest.Store(0)
	if err := a.eachPart(ctx, a.manifest, a.loadPart); err != nil {
		return err
	}
	if _, err = a.client.CreateBackup(ctx, &wire.CreateBackupRequest{Name: a.draft, Table: a.draft}); unless(errs.Exists, err) != nil {
		return err
	}
	return a.checkBackup(ctx)
}

// checkBackup throws all the work away, and fails with errSpoilt, unless the draft's backup has the copy's families and cells.
func (a *arrival) checkBackup(ctx context.Context) error {
	table, tablets, err := a.client.BackupTable(ctx, a.draft)
	if err != nil {
		return err
	}
	sameFamilies := slices.EqualFunc(table.Families, a.Families, func(has, want schema.Family) bool {
		return has.Name == want.Name && has.Aggregate == want.Aggregate
	})
	if found, err := a.digestBackup(ctx, a.client, a.draft, table.ID, tablets); err != nil || sameFamilies && found == a.digest.Load() {
		return err
	}
	return cmp.Or[error](a.tidy(ctx), errs.New(errs.Precondition, "%s has been given up, since %w", a.draft, errSpoilt))
}

// fewEnough returns every nth cut, so that they are within both limits. A table can split into more tablets than it
// can be created with, and the draft does so as it is written.
func fewEnough(cuts [][]byte, most, mostBytes int) [][]byte {
	for n := 1; ; n++ {
		var kept [][]byte
		size := 0
		for i := n - 1; i < len(cuts); i += n {
			kept = append(kept, cuts[i])
			size += len(cuts[i])
		}
		if len(kept) <= most && size <= mostBytes {
			return kept
		}
	}
}

// tidy deletes the backup last, which until then shows that the job is unfinished.
func (a *arrival) tidy(ctx context.Context) error {
	err := cmp.Or(unless(errs.NotFound, a.client.DropTable(ctx, a.draft)), unless(errs.NotFound, a.client.DropTable(ctx, a.ledger)))
	if err != nil {
		return err
	}
	return a.client.DeleteBackup(ctx, a.draft)
}

func (a *arrival) loadPart(ctx context.Context, part index) (index, error) {
	x, err := getIndex(ctx, a.Place, part)
	for i := 0; i < len(x.Pieces) && err == nil; i++ {
		err = a.loadPiece(ctx, x.nameOf(x.Pieces[i]), x.Pieces[i])
	}
	return x, err
}

func (a *arrival) loadPiece(ctx context.Context, name string, p piece) error {
	// With the ID, the note says nothing of a draft that was dropped and made again.
	note := cell.Cell{Row: fmt.Appendf(nil, "%d %s", a.draftID, name), Family: []byte(doneFamily), Kind: cell.Put}
	var noted notedDigest
	if _, err := a.client.Table(a.ledger).Read(ctx, client.Query{Ranges: keys.Set{keys.Single(note.Row)}}, &noted); err != nil || noted.found {
		a.digest.Add(noted.sum)
		return err
	}
	var sum uint64
	err := eachBlock(ctx, a.Place, name, p, func(b *block.Block) error {
		sum += digest(b)
		cells, entries := a.asWrites(b)
		return a.write(ctx, a.draft, cells, entries)
	})
	if err != nil {
		return err
	}
	a.digest.Add(sum)
	note.Value = binary.LittleEndian.AppendUint64(nil, sum)
	var b block.Block
	b.Add(&note)
	return a.write(ctx, a.ledger, &b, nil)
}

// asWrites returns entries that can be applied twice. A cell of an aggregate family
// cannot be set, so it is deleted and added to in one entry.
func (a *arrival) asWrites(b *block.Block) (cells *block.Block, entries []int) {
	if !slices.ContainsFunc(a.Families, func(f schema.Family) bool { return f.Aggregate != schema.Plain }) {
		return b, nil
	}
	cells = new(block.Block)
	var c cell.Cell
	for i := range b.Len() {
		b.Cell(i, &c)
		before := cells.Len()
		if f := a.Families.Find(c.Family); f != nil && f.Aggregate != schema.Plain {
			cells.Add(new(cell.Deletion(c.Row, c.Family, c.Qualifier, c.Timestamp, c.Timestamp+1)))
			c.Kind = cell.Add
		}
		cells.Add(&c)
		entries = append(entries, cells.Len()-before)
	}
	return cells, entries
}

func (a *arrival) write(ctx context.Context, table string, cells *block.Block, entries []int) error {
	unknown := 0
	again := func(err error) bool { unknown++; return !errs.KindOf(err).Refused() && unknown < maxUnknown }
	return backoff.While(ctx, again, func() error { return cmp.Or(a.client.Table(table).WritePatiently(ctx, cells, entries)...) })
}

// notedDigest is a client.Sink for a row of the ledger.
type notedDigest struct {
	sum   uint64
	found bool
}

func (n *notedDigest) Cells(s block.Span) error {
	if err := s.Block.Load(); err != nil {
		return err
	}
	var c cell.Cell
	if s.Block.Cell(s.From, &c); len(c.Value) == binary.Size(n.sum) {
		n.sum, n.found = binary.LittleEndian.Uint64(c.Value), true
	}
	return nil
}

func (*notedDigest) Whole(*keys.Range) error { return nil }
func (*notedDigest) Restart() error          { return nil }
