package wire

import (
	"time"
)

// CheckReply says what is wrong with the cluster. Whatever can be repaired has
// been queued for repair.
type CheckReply struct {
	Tables   int      `json:"tables"`
	Tablets  int      `json:"tablets"`
	Files    int      `json:"files"`
	Problems []string `json:"problems"`
	// Unreadable counts the files that tables need, and of which every copy is damaged or missing. Only the leader has the number.
	Unreadable int `json:"-" cbor:"-"`
}

// Status is the leading master's view of the cluster.
type Status struct {
	Leader   string         `json:"leader"`
	Instance string         `json:"instance,omitempty"` // See InstanceOf.
	Bucket   string         `json:"bucket,omitempty"`   // The URL under which sorted files are kept, if any.
	Tables   int            `json:"tables"`
	Tablets  int            `json:"tablets"`
	Unserved int            `json:"unserved_tablets"`
	Masters  []MasterStatus `json:"masters"`
	Servers  []ServerStatus `json:"servers"`
	Stores   []StoreStatus  `json:"stores"`
	Repairs  int            `json:"repairs"` // Files with a copy to be rebuilt or moved.
	Notes    []string       `json:"notes"`   // What a person should know, if anything.
	Needs    []string       `json:"needs"`   // Those of the notes that a person should act on.

	// BlockedRepairs are those that have no node to go to, or keep failing. Only the leader has the number: others get notes.
	BlockedRepairs int `json:"-"`

	Instances Instances `json:"instances"` // The names that are taken besides Instance.
	// ExpiryLag is the most by which any cells or backups outlive their limits, after outages and moves of the clocks.
	ExpiryLag time.Duration `json:"expiry_lag_ns"`

	Collection Collection `json:"collection"`
	// HealingTook is how long this leader's latest round took to compare the copies of all files.
	HealingTook time.Duration   `json:"healing_took_ns,omitempty"`
	Streams     []StreamStatus  `cbor:",omitempty" json:"streams,omitempty"`
	Replicas    []ReplicaStatus `cbor:",omitempty" json:"replicas,omitempty"`
	HeldBack    []HeldBack      `cbor:",omitempty" json:"held_back,omitempty"`
	// OutsideEtcd says that the masters embed no etcd, so that any one of them is enough.
	OutsideEtcd bool `json:"outside_etcd,omitempty"`
}

// Tell adds a note on something that the cluster sees to by itself.
func (s *Status) Tell(note string) { s.Notes = append(s.Notes, note) }

// Need adds notes that call for a person. Each should say what to do.
func (s *Status) Need(notes ...string) {
	s.Notes, s.Needs = append(s.Notes, notes...), append(s.Needs, notes...)
}

// Collection is what this leader's last whole round of file collection did, if it has made one.
type Collection struct {
	Tablets int           `json:"tablets"` // Whose rows it read, the catalog's included.
	Files   int           `json:"files"`
	Listed  int           `json:"listed"` // Those of the files that it had to look at.
	Bytes   int64         `json:"bytes"`  // Of one copy of all the files, the deleted ones included.
	Deleted int           `json:"deleted"`
	Took    time.Duration `json:"took_ns"`
	// HeldBytes of garbage stay in the bucket for HeldFor more of running, since every master has rebooted.
	HeldBytes int64         `json:"held_bytes,omitempty"`
	HeldFor   time.Duration `json:"held_for_ns,omitempty"`
}

// HeldBack is what a tiered table keeps on the storage nodes only because some of its times are in the future.
type HeldBack struct {
	Table   string       `cbor:",omitempty" json:"table"`
	Bytes   int64        `json:"bytes"`
	Tablets int          `json:"tablets"`
	Worst   []HeldTablet `json:"worst"` // A few of those.
}

// HeldTablet has its keys as the command line reads them.
type HeldTablet struct {
	Bytes int64  `json:"bytes"`
	Start string `json:"start"`
	// FirstRow and LastRow have timestamps in the future. They are empty if such rows have been deleted, or only their keys are ahead.
	FirstRow string `json:"first_row,omitempty"`
	LastRow  string `json:"last_row,omitempty"`
}

// MasterStatus describes a master. Only one that is up has an address.
type MasterStatus struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	Up   bool   `json:"up"`
}

// ServerStatus is what a table server last reported.
type ServerStatus struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Silent says that it has not answered just now. Only GetStatusBeforeStop asks.
	Silent bool `cbor:",omitempty" json:"silent,omitempty"`
	Load
}

// Load sums up the tablets of one server.
type Load struct {
	Tablets        int     `json:"tablets"`
	CatalogTablets int     `json:"catalog_tablets"` // Of those.
	WritesPerS     float64 `json:"writes_per_s"`    // In cells.
	ReadsPerS      float64 `json:"reads_per_s"`     // In calls.
	StoredBytes    int64   `json:"stored_bytes"`    // In sorted files, of one copy.
	BufferBytes    int64   `json:"buffer_bytes"`
	LogBytes       int64   `json:"log_bytes"`  // That a recovery would have to replay.
	MostFiles      int     `json:"most_files"` // That one read could touch.
	// BucketBytes is the part of StoredBytes that is in the cluster's bucket. TieringBytes
	// is the part that tables tiered by age are due to move there, or back.
	BucketBytes  int64 `json:"bucket_bytes"`
	TieringBytes int64 `json:"tiering_bytes"`
	// UnfetchedBytes is the part of BucketBytes that restored tables still read from an off-site copy.
	UnfetchedBytes int64 `cbor:",omitempty" json:"unfetched_bytes,omitempty"`
	// DebtBytes is the input of the compactions that are running or due. It is
	// zero when background merging is idle.
	DebtBytes int64 `json:"debt_bytes"`
	// MergedBytes counts what merging has written since the server joined.
	MergedBytes int64 `json:"merged_bytes"`
	Throttled   int   `json:"throttled_tablets"` // Whose writers are being slowed.
	Flushing    bool  `json:"flushing"`
	// UnflushedBytes is the size of the cells in the memtables before compression, with 32
	// bytes more for each. MemtableBytes is the memory that they take.
	UnflushedBytes int64 `json:"unflushed_bytes"`
	// ReadCells counts the cells that reads have seen since the server joined, and
	// ReadMemtableCells those that they took from memtables.
	ReadCells         int64 `json:"read_cells"`
	ReadMemtableCells int64 `json:"read_memtable_cells"`
}

// Condition is how one tablet is doing, in the terms of Load.
type Condition struct {
	Load        int64 `json:"load"` // In cells written a second, or what costs as much.
	BufferBytes int64 `json:"buffer_bytes"`
	Depth       int   `json:"most_files"`
	DebtBytes   int64 `json:"debt_bytes"`
	Merging     bool  `json:"merging"`
	Throttled   bool  `json:"throttled"`
}

// StoreStatus is what a storage node last reported.
type StoreStatus struct {
	Name   string `json:"name"`
	Domain string `json:"domain"`
	Addr   string `json:"addr"`
	Up     bool   `json:"up"`
	State  string `json:"state"` // One of up, full, failing, down and lost. Before a stop, also "not reached by" a server.
	// Unconfirmed says that its folder was found empty or outdated, and awaits tern forget-disk.
	Unconfirmed bool  `json:"unconfirmed,omitempty"`
	UsedBytes   int64 `json:"used_bytes"`
	FreeBytes   int64 `json:"free_bytes"`
	// Reliant counts the files that have fewer than two sound copies elsewhere. Only GetStatusBeforeStop sets it, for the node that it names.
	Reliant int `cbor:",omitempty" json:"reliant_files,omitempty"`
}
