package offsitemgr

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The catalog is cut after so many of a restored table's rows, or so many bytes of them, so that many servers share the work.
const (
	rowsPerSeam  = 8192
	bytesPerSeam = 6 << 20
)

// importer makes tables of a pinned point. Their rows name the point's files and logs, so no data moves.
type importer struct {
	*Manager
	source  registry.Source
	folder  offsite.Folder
	point   *offsite.Point
	volumes map[ids.Volume]ids.Volume // This cluster's for each of the point's own sources.
	parts   []*offsite.Part           // As in the point. One that is missing or damaged is empty.
}

// piece is what a new tablet takes of one in a point.
type piece struct {
	*offsite.Tablet
	part int
	keys keys.Range
}

// openImport pins a source's point, and the points whose files that one names.
func (m *Manager) openImport(ctx context.Context, source registry.Source) (_ *importer, err error) {
	in := &importer{Manager: m, source: source, volumes: map[ids.Volume]ids.Volume{}}
	if in.folder, err = m.pin(ctx, source); err != nil {
		return nil, err
	}
	if in.point, err = in.folder.Pinned(ctx, source); err != nil {
		return nil, err
	}
	known, err := m.Registry.Sources(ctx)
	if err != nil {
		return nil, err
	}
	cluster, err := m.Registry.ClusterID(ctx)
	if err != nil {
		return nil, err
	}
	for _, its := range in.point.Sources {
		if here, err := in.folder.Has(ctx, its.Pin); err != nil {
			return nil, err
		} else if here { // The folder may have had another URL then.
			its.URL = source.URL
		}
		own := registry.Source{URL: its.URL, Original: its.Pin, Pin: offsite.NewPin(cluster, its.Pin), Parent: source.Volume, Was: its.Volume}
		if i := slices.IndexFunc(known, func(s registry.Source) bool { return s.Parent == own.Parent && s.Was == own.Was }); i >= 0 {
			own = known[i]
		} else if own, err = m.AsLeader.AddSource(ctx, own); err != nil {
			return nil, err
		}
		// The files may have outlived their pin, and most tables need none of them. A read of one that has gone fails with its keys.
		if _, err := m.pin(ctx, own); errs.Is(err, errs.Corrupt) {
			m.Log.Warn("the point names files of another copy that nothing keeps any more", "event", "admin", "error", err)
		} else if err != nil {
			return nil, err
		}
		in.volumes[its.Volume] = own.Volume
	}
	return in, nil
}

func (m *Manager) pin(ctx context.Context, source registry.Source) (offsite.Folder, error) {
	folder, err := offsite.Open(m.Files, source.URL)
	if err != nil || source.Pinned {
		return folder, err
	}
	if err := folder.Pin(ctx, source.Original, source.Pin); err != nil {
		return folder, fmt.Errorf("pinning the point: %w", err)
	}
	return folder, m.AsLeader.ChangeSource(ctx, source.Volume, func(s *registry.Source) { s.Pinned = true })
}

// makeTables makes each of the wanted tables of the point's table with the same index in old.
func (in *importer) makeTables(ctx context.Context, old, wanted []schema.Table) error {
	pieces, err := in.plan(ctx, old)
	if err != nil {
		return err
	}
	wanted = slices.Clone(wanted)
	var origins []string
	for i := range wanted {
		origins = append(origins, cmp.Or(in.point.Origins[old[i].ID], old[i].Name))
		wanted[i].Backup = nil // That would say that its rows come from a backup in this cluster.
		wanted[i].Offsets = wanted[i].Offsets.Restored()
		if len(in.source.GivenUp) > 0 {
			wanted[i].Offsets = wanted[i].Offsets.AfterLoss()
		}
	}
	return in.Tables.Import(ctx, origins, wanted, in.source.Origin != nil, func(begun []schema.Table) error {
		err := in.AsLeader.ChangeSource(ctx, in.source.Volume, func(s *registry.Source) {
			renamed := map[ids.Table]ids.Table{}
			maps.Copy(renamed, s.Tables)
			for i := range begun {
				renamed[old[i].ID] = begun[i].ID
			}
			s.Tables = renamed
		})
		if err != nil {
			return err
		}
		const tablesAtOnce = 4
		return parallel.Times(ctx, tablesAtOnce, len(begun), func(ctx context.Context, i int) error {
			return inTable(old[i], in.createRows(ctx, begun[i], pieces[i]))
		})
	})
}

func inTable(table schema.Table, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %s: %w", table.Name, err)
}

// plan returns pieces that cover each table exactly, in key order. It has seen that their logs exist.
func (in *importer) plan(ctx context.Context, tables []schema.Table) ([][]piece, error) {
	in.parts = make([]*offsite.Part, len(in.point.Parts))
	damage := make([]error, len(in.parts))
	err := parallel.Times(ctx, offsite.CallsAtOnce, len(in.parts), func(ctx context.Context, i int) (err error) {
		defer lead.Progress(ctx)
		if in.parts[i], err = in.folder.Part(ctx, in.point.Parts[i]); errs.Is(err, errs.Corrupt) { // The gaps will tell its keys.
			in.parts[i], damage[i], err = new(offsite.Part), err, nil
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	byTable := map[ids.Table][]piece{}
	for i, part := range in.parts {
		for k := range part.Tablets {
			t := &part.Tablets[k]
			byTable[t.Span.Table] = append(byTable[t.Span.Table], piece{t, i, t.Span.Range})
		}
	}
	pieces := make([][]piece, len(tables))
	for i, table := range tables {
		gaps := offsite.Cover(byTable[table.ID], func(p piece) keys.Range { return p.keys }, func(p piece, r keys.Range) {
			pieces[i] = append(pieces[i], piece{p.Tablet, p.part, r})
		})
		if len(gaps) > 0 {
			why := cmp.Or(cmp.Or(damage...), error(errs.New(errs.Corrupt, "the point lacks them")))
			return nil, inTable(table, offsite.Span{Range: gaps[0]}.Explain(why))
		}
	}
	return pieces, in.requireLogs(ctx, tables, pieces)
}

func (in *importer) requireLogs(ctx context.Context, tables []schema.Table, pieces [][]piece) error {
	type need struct {
		table int
		span  offsite.Span
	}
	needs := map[offsite.Object]need{}
	for table := range pieces {
		for _, p := range pieces[table] {
			for _, chunk := range in.parts[p.part].Log {
				if p.After < min(chunk.Last, in.parts[p.part].Through) && !slices.Contains(in.source.GivenUp, chunk.Object.Seq) {
					needs[chunk.Object] = need{table, p.Span}
				}
			}
		}
	}
	return parallel.Try(ctx, offsite.CallsAtOnce, slices.Collect(maps.Keys(needs)), func(ctx context.Context, o offsite.Object) error {
		defer lead.Progress(ctx)
		return inTable(tables[needs[o].table], needs[o].span.Explain(in.folder.Require(ctx, o.String())))
	})
}

// createRows first makes the rows at which the catalog is to be cut, since it can be cut only at rows that exist.
func (in *importer) createRows(ctx context.Context, table schema.Table, pieces []piece) error {
	var firsts, rest []piece
	var seams [][]byte
	rows, bytes := 0, 0
	for _, p := range pieces {
		if rows >= rowsPerSeam || bytes >= bytesPerSeam {
			firsts, seams = append(firsts, p), append(seams, wire.CatalogKey(table.ID, p.keys.Start))
			rows, bytes = 0, 0
		} else {
			rest = append(rest, p)
		}
		rows, bytes = rows+1, bytes+int(p.Row.Length)
	}
	if err := in.commitRows(ctx, table, firsts); err != nil {
		return err
	}
	in.Assigner.CutCatalog(ctx, seams)
	return in.commitRows(ctx, table, rest)
}

func (in *importer) commitRows(ctx context.Context, table schema.Table, pieces []piece) error {
	tablets := make([]*offsite.Tablet, len(pieces))
	for i, p := range pieces {
		tablets[i] = p.Tablet
	}
	return in.folder.Rows(ctx, tablets, func(ctx context.Context, indexes []int, rows []catalog.Row) error {
		changes := make([]catalog.Change, len(rows))
		for k, i := range indexes {
			if err := in.convert(&rows[k], pieces[i], table); err != nil {
				return pieces[i].Span.Explain(err)
			}
			changes[k] = catalog.Replace(nil, []*catalog.Row{&rows[k]})
			changes[k].Name = table.Name
			rows[k] = catalog.Row{} // Decoded, it takes several times the memory.
		}
		outcomes, err := in.Catalog.Commit(ctx, changes)
		if slices.ContainsFunc(outcomes, func(o catalog.Outcome) bool { return o != catalog.Applied }) {
			return errs.New(errs.Precondition, "another master has given the restore up")
		}
		lead.Progress(ctx)
		return err
	})
}

// convert turns a row of the point into one of a new table, which has no owner.
func (in *importer) convert(row *catalog.Row, p piece, table schema.Table) error {
	if !row.Range.Equal(p.keys) {
		row.Range, row.Contents = p.keys, row.Contents.Restrict(p.keys)
	}
	row.Table, row.Owner, row.Epoch, row.Replay = table.ID, wire.Owner{}, 0, catalog.Replay{}
	row.Ticket = 0 // Another cluster's would make this one's drops pass the tablet over.
	for i := range row.Contents.Slices {
		file := &row.Contents.Slices[i].Section.File
		volume, known := in.volumes[file.Volume]
		if !file.Volume.Offsite() {
			volume = in.source.Volume
		} else if !known {
			return errs.New(errs.Corrupt, "the point does not say where file %v is", *file)
		}
		file.Volume = volume
	}

	// The row's rules may have ended at any moment of the round, so only what had expired at its beginning is known to be gone.
	record := &in.point.FirstTime
	if row.Contents.Steps > record.Count() { // It was committed later, and the time may have been set back in between.
		record = &in.point.Time
	} else {
		row.Contents = row.Contents.Reach(record)
	}
	horizon := cmp.Or(row.Contents.Reached.Micros, record.Time())
	if in.source.Origin == nil { // As for a backup: the cluster's time has gone on, and no clock that has been ahead since counts.
		row.Contents = row.Contents.InBackup(horizon)
		row.Contents.Steps = in.Time.Record().Count()
	}
	if p.After < in.parts[p.part].Through {
		row.Replay = catalog.Replay{Writer: ids.ImportedLog(in.source.Volume, p.part), After: p.After}
	} else { // Otherwise its first owner does this, after the replay.
		row.Adopt(table, horizon)
	}
	row.Stream, row.Access = nil, schema.Access{}
	return nil
}
