package tern

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Rule says which versions of a column expire. The zero Rule keeps them all.
// Set at most one field:
//
//	MaxVersions  int            // All but this many of the newest expire.
//	MaxAge       time.Duration  // Those with an older timestamp expire.
//	Union        []Rule         // Those expire that expire by any of these.
//	Intersection []Rule         // Those expire that expire by all of these.
type Rule = schema.Rule

// Aggregate says how a family combines the numbers that [Add] gives to a cell.
type Aggregate = schema.Aggregate

// A family with one of these holds only big-endian int64s, and takes no [Put].
const (
	Sum = schema.Sum // It wraps around on overflow.
	Min = schema.Min
	Max = schema.Max
)

// Family is a group of columns that expire by one rule.
type Family struct {
	Name      string    `json:"name"`
	Rule      Rule      `json:"rule,omitzero"`
	Aggregate Aggregate `json:"aggregate,omitempty"` // Zero for an ordinary family. It cannot be changed.
}

// Schema defines a table.
type Schema struct {
	Name      string   `json:"name"`
	Families  []Family `json:"families"`
	Protected bool     `json:"protected"` // Neither the table nor a family can be dropped.
	// NoBloomFilters saves 10 bits a row in the files that are written from now on. It suits a table
	// that is only scanned. A read of one row then fetches a block from every file that may have it.
	NoBloomFilters bool `json:"no_bloom_filters,omitempty"`
	// TierAfter, unless it is zero, keeps the table's files on the storage nodes until their cells are
	// this old, and then moves them to the cluster's bucket. Every family needs an age limit. See docs/operating/tiering.md.
	TierAfter time.Duration `json:"tier_after_ns,omitempty"`
	// MaxBytes, unless it is zero, limits the table's size, compressed and in one copy. Beyond it,
	// all writes but deletes fail with [ErrPrecondition]. See docs/operating/quotas.md.
	MaxBytes int64 `json:"max_bytes,omitempty"`
	// MaxFuture, unless it is zero, limits how far ahead of the cluster's time a new cell may be stamped.
	// A write with a later timestamp fails with [ErrInvalid]. The cells that the table already has stay.
	MaxFuture time.Duration `json:"max_future_ns,omitempty"`
	// ReadOnly says that all writes and drops of rows fail with [ErrPrecondition]. [Client.CreateTable] ignores it: see [SetReadOnly].
	ReadOnly bool `json:"read_only,omitempty"`
	// Follows, unless it is empty, is the ID of the cluster that the table follows. It is then ReadOnly. See [Client.Follow].
	Follows string `json:"follows,omitempty"`
	// Instance is the Bigtable instance under which the table was made, as projects/P/instances/I, and the
	// only one that shows it. A table that [Client.CreateTable] makes belongs to none, whatever is given here.
	Instance string `json:"instance,omitempty"`
}

func schemaOf(t *schema.Table) Schema {
	s := Schema{Name: t.Name, Families: make([]Family, len(t.Families)), Protected: t.Protected, NoBloomFilters: t.NoBloomFilters, TierAfter: t.TierAfter}
	s.Instance, s.MaxBytes, s.MaxFuture = string(t.Instance), t.MaxBytes, t.MaxFuture
	if s.ReadOnly = t.ReadOnly; t.Replica != nil {
		s.ReadOnly, s.Follows = true, t.Replica.Source.Cluster
	}
	for i, f := range t.Families {
		s.Families[i] = Family{Name: f.Name, Rule: ownRule(f.Rule), Aggregate: f.Aggregate}
	}
	return s
}

// CreateTable makes a table, cut into tablets at the given keys.
func (c *Client) CreateTable(ctx context.Context, s Schema, cuts ...[]byte) error {
	request := &wire.CreateTableRequest{
		Name: s.Name, Cuts: wire.Cuts{}.Append(cuts...), Protected: s.Protected, NoBloomFilters: s.NoBloomFilters, TierAfter: s.TierAfter,
	}
	for _, f := range s.Families {
		request.Families = append(request.Families, schema.Change{Op: schema.Create, Family: f.Name, Rule: f.Rule, Aggregate: f.Aggregate})
	}
	request.MaxBytes, request.MaxFuture = s.MaxBytes, s.MaxFuture
	_, err := c.inner.CreateTable(ctx, request)
	return classifiedWrite(err)
}

// ListTables returns the schema of every table.
func (c *Client) ListTables(ctx context.Context) ([]Schema, error) {
	tables, err := c.inner.ListTables(ctx)
	if err != nil {
		return nil, classified(err)
	}
	schemas := make([]Schema, len(tables))
	for i := range tables {
		schemas[i] = schemaOf(&tables[i])
	}
	return schemas, nil
}

// DescribeTable returns the schema of a table.
func (c *Client) DescribeTable(ctx context.Context, table string) (Schema, error) {
	t, err := c.inner.Describe(ctx, table)
	if err != nil {
		return Schema{}, classified(err)
	}
	return schemaOf(t), nil
}

// TableID returns a number that no other table of the cluster has had or will have. So it
// tells a table from an earlier one of the same name.
func (c *Client) TableID(ctx context.Context, table string) (uint64, error) {
	t, err := c.inner.Describe(ctx, table)
	if err != nil {
		return 0, classified(err)
	}
	return uint64(t.ID), nil
}

// DropMark encodes as JSON. Its method Spares compares it with an earlier one.
type DropMark = client.DropMark

// DropMark returns a value that changes with every [Client.DropRows] and [Client.AlterTable] of a table.
// So a job that is resumed can tell whether what it wrote may have been dropped since.
func (c *Client) DropMark(ctx context.Context, table string) (DropMark, error) {
	mark, err := c.inner.DropMark(ctx, table)
	return mark, classified(err)
}

// Time returns the time by which the cluster stamps puts, as of some moment of the call.
func (c *Client) Time(ctx context.Context) (Timestamp, error) {
	micros, err := c.inner.Time(ctx)
	return Timestamp(micros), classified(err)
}

// TimeBounds asks every server for its time. No put that ended before the call is later than fastest,
// and none that begins after the call is earlier than slowest. If a server does not answer, or has just left, the two are 6 s apart.
func (c *Client) TimeBounds(ctx context.Context) (slowest, fastest Timestamp, _ error) {
	low, high, err := c.inner.TimeBounds(ctx)
	return Timestamp(low), Timestamp(high), classified(err)
}

// TimeSpan is Micros timestamps in a row, beginning at From.
type TimeSpan = wire.TimeSpan

// ReserveTimestamps moves spans of up to a second past those that other callers have reserved, keeping their order, and returns their starts.
// It is for writers that number the versions of a column themselves. It binds no writer that does not ask.
func (c *Client) ReserveTimestamps(ctx context.Context, table string, spans []TimeSpan) ([]int64, error) {
	starts, err := c.inner.ReserveTimestamps(ctx, table, spans)
	return starts, classified(err)
}

// Change is a step of [Client.AlterTable].
type Change func(*alteration)

type alteration struct{ request wire.AlterTableRequest }

func familyChange(c schema.Change) Change {
	return func(a *alteration) { a.request.Changes = append(a.request.Changes, c) }
}

// AddFamily makes a family. It is empty, even if an earlier one had its name.
func AddFamily(family string, rule Rule) Change {
	return AddAggregateFamily(family, schema.Plain, rule)
}

// AddAggregateFamily is [AddFamily] for a family of sums, minimums or maximums.
func AddAggregateFamily(family string, aggregate Aggregate, rule Rule) Change {
	return familyChange(schema.Change{Op: schema.Create, Family: family, Rule: rule, Aggregate: aggregate})
}

// SetRule changes the rule of a family.
func SetRule(family string, rule Rule) Change {
	return familyChange(schema.Change{Op: schema.Update, Family: family, Rule: rule})
}

// DropFamily deletes a family and its cells.
func DropFamily(family string) Change {
	return familyChange(schema.Change{Op: schema.Drop, Family: family})
}

// SetProtected turns [Schema.Protected] on or off.
func SetProtected(on bool) Change { return func(a *alteration) { a.request.Protected = &on } }

// SetBloomFilters with false sets [Schema.NoBloomFilters], and with true clears it.
func SetBloomFilters(on bool) Change {
	return func(a *alteration) { a.request.NoBloomFilters = new(!on) }
}

// SetTierAfter changes [Schema.TierAfter]. Files move in the background, in either direction.
func SetTierAfter(age time.Duration) Change {
	return func(a *alteration) { a.request.TierAfter = &age }
}

// SetMaxBytes changes [Schema.MaxBytes]. It needs admin rights on [AllTables].
func SetMaxBytes(limit int64) Change { return func(a *alteration) { a.request.MaxBytes = &limit } }

// SetMaxFuture changes [Schema.MaxFuture].
func SetMaxFuture(limit time.Duration) Change {
	return func(a *alteration) { a.request.MaxFuture = &limit }
}

// AlterTable makes all the changes, in order, or none.
func (c *Client) AlterTable(ctx context.Context, table string, changes ...Change) error {
	a := alteration{wire.AlterTableRequest{Name: table}}
	for _, change := range changes {
		change(&a)
	}
	_, err := c.inner.AlterTable(ctx, &a.request)
	return classifiedWrite(err)
}

// DropTable deletes a table and all that it holds.
func (c *Client) DropTable(ctx context.Context, table string) error {
	return classifiedWrite(c.inner.DropTable(ctx, table))
}

// DropRows deletes all the rows of a set, a tablet at a time: after an error, some may be gone. The set may
// have thousands of ranges, but a tablet is rewritten for every few thousand. So single rows that need neither a record
// nor erasure within a week go far faster by a [Batch] of [DeleteRow]. If ctx is cancelled, it returns once
// the drop can take no later write, which may take about a second.
func (c *Client) DropRows(ctx context.Context, table string, rows RowSet) error {
	ranges, err := rows.set()
	if err != nil {
		return err
	}
	return classifiedWrite(c.inner.DropRows(ctx, table, ranges...))
}

// Flush writes what the servers hold of a table in memory to sorted files.
func (c *Client) Flush(ctx context.Context, table string) error {
	return classified(c.inner.Flush(ctx, table))
}

// Compact merges the files of each of a table's tablets, and returns when done.
func (c *Client) Compact(ctx context.Context, table string) error {
	return classified(c.inner.Compact(ctx, table))
}

// Split cuts the tablet that holds key in two, at that key.
func (c *Client) Split(ctx context.Context, table string, key []byte) error {
	return classifiedWrite(c.inner.Split(ctx, table, key))
}

// Move gives the tablet that holds key to the server of that name.
func (c *Client) Move(ctx context.Context, table string, key []byte, server string) error {
	return classifiedWrite(c.inner.Move(ctx, table, key, server))
}

// Merge joins the tablet that holds key with the one that follows it.
func (c *Client) Merge(ctx context.Context, table string, key []byte) error {
	return classifiedWrite(c.inner.Merge(ctx, table, key))
}

// Tablet is the part of a table from Start up to End. An empty key is an open end.
type Tablet struct {
	Start, End []byte
	Server     string // The name of its server, or empty if it has none just now.
	Addr       string
	Bytes      int64 // In sorted files, of one copy.
	// BucketBytes is the part of Bytes that is in the cluster's bucket. The rest is on the storage nodes.
	BucketBytes int64
}

// Tablets lists the tablets of a table in key order.
func (c *Client) Tablets(ctx context.Context, table string) ([]Tablet, error) {
	locations, err := c.inner.Table(table).Tablets(ctx)
	if err != nil {
		return nil, classified(err)
	}
	tablets := make([]Tablet, len(locations))
	for i, l := range locations {
		tablets[i] = Tablet{Start: l.Range.Start, End: l.Range.End, Server: l.Owner.Name, Addr: l.Owner.Addr, Bytes: l.Bytes, BucketBytes: l.BucketBytes}
	}
	return tablets, nil
}

// Reports on the cluster. They encode as the JSON that the command line prints.
type (
	// CheckReport counts the Tables, Tablets and Files checked, and lists Problems.
	CheckReport = wire.CheckReply
	// Status names the Leader, counts Tables, Tablets and those Unserved, and
	// lists Servers, Stores and any Notes for a person. Needs has those to be acted on.
	Status = wire.Status
	// Top lists the busiest Tables, Tablets and Callers of the last Seconds.
	Top = wire.Top
	// BusyTable is a Table's Load, in cells written a second or what costs as much, and the rates that make it up.
	BusyTable = wire.BusyTable
	// BusyTablet is that of the keys from StartKey to EndKey, on a Server.
	BusyTablet = wire.BusyTablet
	// BusyCaller is that of one Token and Host.
	BusyCaller = wire.BusyCaller
	// Overdue lists the Cells and Backups that have outlived their limits.
	Overdue = wire.Overdue
	// OverdueCells are those of a Table and Family, under a MaxAge, with timestamps From one time Until another.
	OverdueCells = wire.OverdueCells
	// Collection counts what the last round of file collection read and deleted.
	Collection = wire.Collection
	// Settings govern splitting, balancing, merging and pushback: see docs/operating/tablets.md.
	Settings = wire.Settings
	// SettingsChange has a new value for each setting that is to change, and nil for the others.
	SettingsChange = wire.SettingsChange
	// MasterStatus is the Name and Addr of a master, and whether it is Up.
	MasterStatus = wire.MasterStatus
	// Drainage is the Tablets, or the Volumes, Files and Bytes, left on a node that is
	// being drained. Once it is Empty, the node can be stopped for good.
	Drainage = wire.Drainage
	// ServerStatus is the Name, Addr and Load of a table server.
	ServerStatus = wire.ServerStatus
	// Load is a server's tablets, rates, bytes and merging debt.
	Load = wire.Load
	// StreamStatus is the Table, retention, age and Partitions of a change stream, or why it is Broken.
	StreamStatus = wire.StreamStatus
	// StoreStatus is the Name, Domain, Addr, health and space of a storage node.
	StoreStatus = wire.StoreStatus
)

// Check verifies that every table is covered and served, and that every file has
// sound copies. What it finds wrong is queued for repair.
func (c *Client) Check(ctx context.Context) (*CheckReport, error) {
	report, err := c.inner.Check(ctx)
	return report, classified(err)
}

// Drain has the cluster empty a server or a storage node, and give it nothing more.
// It returns at once with what is left: [Client.DrainProgress] follows it from there.
func (c *Client) Drain(ctx context.Context, node string) (*Drainage, error) {
	left, err := c.inner.Drain(ctx, &wire.DrainRequest{Name: node})
	return left, classified(err)
}

// DrainProgress returns what is left on a node. It changes nothing, and fails if the drain has been cancelled.
func (c *Client) DrainProgress(ctx context.Context, node string) (*Drainage, error) {
	left, err := c.inner.Drain(ctx, &wire.DrainRequest{Name: node, Follow: true})
	return left, classified(err)
}

// CancelDrain puts a node to use again.
func (c *Client) CancelDrain(ctx context.Context, node string) error {
	_, err := c.inner.Drain(ctx, &wire.DrainRequest{Name: node, Cancel: true})
	return classified(err)
}

// AcceptLoss lets a dead server's tablets be served although the end of its log is in
// doubt. Writes that only forgotten storage nodes had are lost for good.
func (c *Client) AcceptLoss(ctx context.Context, server string) error {
	return classifiedWrite(c.inner.AcceptLoss(ctx, server))
}

// ConfirmTime makes timestamps follow the machines' clocks, after a move that is too large to follow by itself.
// It is refused unless half of them are within ten minutes of now. It deletes nothing.
func (c *Client) ConfirmTime(ctx context.Context, now time.Time) error {
	_, err := c.inner.ConfirmTime(ctx, &wire.ConfirmTimeRequest{Micros: now.UnixMicro()})
	return classifiedWrite(err)
}

// Overdue returns what ExpireOverdue would delete. Age counts only while the cluster runs,
// so cells and backups outlive their limits after an outage, or after the clocks were set.
func (c *Client) Overdue(ctx context.Context, now time.Time) (*Overdue, error) {
	overdue, err := c.inner.ConfirmTime(ctx, &wire.ConfirmTimeRequest{Micros: now.UnixMicro(), DryRun: true})
	return overdue, classified(err)
}

// ExpireOverdue is ConfirmTime, and then deletes for good every cell and backup that has expired by its timestamp alone.
// That includes young cells that were stamped by a slow clock.
func (c *Client) ExpireOverdue(ctx context.Context, now time.Time) (*Overdue, error) {
	overdue, err := c.inner.ConfirmTime(ctx, &wire.ConfirmTimeRequest{Micros: now.UnixMicro(), Expire: true})
	return overdue, classifiedWrite(err)
}

// ClaimBucket lets a cluster that may be a copy delete files from its bucket. Any other cluster that needs them loses them.
func (c *Client) ClaimBucket(ctx context.Context) error {
	return classifiedWrite(c.inner.ClaimBucket(ctx))
}

// ConfirmRecovery lets the masters delete files again after `tern recover-master`.
func (c *Client) ConfirmRecovery(ctx context.Context) error {
	return classifiedWrite(c.inner.ConfirmRecovery(ctx))
}

// RemoveMaster takes a master out of the cluster for good, unless most of the rest are down.
func (c *Client) RemoveMaster(ctx context.Context, name string) error {
	return classifiedWrite(c.inner.RemoveMaster(ctx, name))
}

// ForgetDisk gives up the disk that a running storage node had before its present one. The volumes that
// wait for that disk then take writes again, and whatever only the disks that are gone had is lost.
// It also confirms the new folder of a node that was stopped on a working disk, or that is empty and in another place than the last,
// for which the next such node waits. A folder that was moved whole needs no confirmation.
func (c *Client) ForgetDisk(ctx context.Context, name string) error {
	return classifiedWrite(c.inner.ForgetDisk(ctx, name))
}

// ForgetStore declares a storage node that is down to be lost, so that its copies are
// rebuilt on others without the usual delay. If the node returns, it is used again.
func (c *Client) ForgetStore(ctx context.Context, name string) error {
	return classifiedWrite(c.inner.ForgetStore(ctx, name))
}

// Status returns the leading master's view of the cluster.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	status, err := c.inner.Status(ctx)
	return status, classified(err)
}

// Top returns the tables, tablets and callers that have caused the most work in the last seconds. It needs an admin of all tables.
func (c *Client) Top(ctx context.Context) (*Top, error) {
	top, err := c.inner.Top(ctx)
	return top, classified(err)
}

// StatusBeforeStop is the Status by which tern safe-to-stop judges. The master first calls every other master and server, and
// if the node is a storage node, counts the files that rely on its copies. That can take a few seconds.
func (c *Client) StatusBeforeStop(ctx context.Context, node string) (*Status, error) {
	status, err := c.inner.StatusBeforeStop(ctx, node)
	return status, classified(err)
}

// Settings returns the cluster's settings.
func (c *Client) Settings(ctx context.Context) (*Settings, error) {
	settings, err := c.inner.Settings(ctx)
	return settings, classified(err)
}

// ChangeSettings changes those settings that are given, in one step, and returns all as they are afterwards. Servers follow within a second.
func (c *Client) ChangeSettings(ctx context.Context, change SettingsChange) (*Settings, error) {
	settings, err := c.inner.ChangeSettings(ctx, change)
	return settings, classifiedWrite(err)
}

// SetSettings replaces all of the cluster's settings. To change only some, use [Client.ChangeSettings].
func (c *Client) SetSettings(ctx context.Context, settings *Settings) error {
	return classifiedWrite(c.inner.SetSettings(ctx, settings))
}

// ownRule returns a copy that the caller may change. Decoded families share their memory.
func ownRule(r Rule) Rule {
	r.Union, r.Intersection = slices.Clone(r.Union), slices.Clone(r.Intersection)
	for _, parts := range [][]Rule{r.Union, r.Intersection} {
		for i := range parts {
			parts[i] = ownRule(parts[i])
		}
	}
	return r
}
