// Package offsitemgr is the leader's share of the off-site copy. It has the servers ship their tablets in rounds, writes
// a point after each, deletes what no point needs, and makes tables of points. See docs/design/offsite.md.
package offsitemgr

import (
	"cmp"
	"context"
	"crypto/rand"
	"math"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/cluster/offsite"
	"github.com/terntables/tern/internal/master/assign"
	"github.com/terntables/tern/internal/master/filegc"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/master/tables"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
)

// The bounds of the settings.
const (
	minEvery     = time.Second
	maxEvery     = 24 * time.Hour
	maxDaily     = 3660
	minBytesPerS = 64 << 10
)

// Config is the other parts of the leader.
type Config struct {
	Servers   *servermgr.Manager
	Assigner  *assign.Assigner
	Tables    *tables.Manager
	Collector *filegc.Collector
	Clock     clock.Machine
	// ReadSettings has the leader go by the settings that etcd has.
	ReadSettings func(context.Context) error
	// NotePlace is registry.NotePlace for this master.
	NotePlace func(context.Context) (noted bool, _ error)
}

// Manager is safe for concurrent use.
type Manager struct {
	*lead.Term
	Config

	looping   sync.Once           // Starts the rounds and the collector, so that they cost nothing without a copy.
	changing  *semaphore.Weighted // Of one, held for a call to etcd about the copy's record.
	importing *semaphore.Weighted // Of one, held while sources are added or released.
	roundDue  notify.Signal
	roundEnd  notify.Broadcast
	// founded ends once the cluster is known to lack none of the tables that it was founded with.
	founded    context.Context
	setFounded context.CancelFunc

	mu             sync.Mutex // Guards the fields below.
	record         registry.Offsite
	newest         takenPoint // The latest of this term.
	outcome        outcome    // Of the latest round, or of this one so far.
	lastAudit      uint64     // The latest control.ShipRequest.Audit that has been asked for.
	syncs          int        // The calls of TakePoint that wait.
	collected      time.Time  // When the last pass of this term ended, or the cluster's first copy began.
	pins           []string   // Other clusters'.
	restoreFailure error
	restoring      bool
}

// Start works for the rest of the term.
func Start(term *lead.Term, c Config) *Manager {
	m := &Manager{Term: term, Config: c, changing: semaphore.NewWeighted(1), importing: semaphore.NewWeighted(1), roundDue: notify.NewSignal()}
	m.founded, m.setFounded = context.WithCancel(context.Background())
	m.Go(func() {
		_ = backoff.Until(m.Ctx, func() error {
			record, err := m.readRecord(m.Ctx)
			if record.Running() {
				m.startLoops()
			}
			return err
		})
	})
	m.Go(m.finishFounding)
	return m
}

func (m *Manager) startLoops() {
	m.looping.Do(func() {
		m.Go(m.takePoints)
		m.Go(m.collectInBackground)
	})
}

func (m *Manager) readRecord(ctx context.Context) (registry.Offsite, error) {
	return m.adoptRecord(ctx, func() (registry.Offsite, error) { return m.Registry.Offsite(ctx) })
}

func (m *Manager) changeRecord(ctx context.Context, change func(*registry.Offsite) error) (registry.Offsite, error) {
	return m.adoptRecord(ctx, func() (registry.Offsite, error) { return m.AsLeader.ChangeOffsite(ctx, change) })
}

// changeUnlessRestarted is changeRecord for work that began under an earlier record.
func (m *Manager) changeUnlessRestarted(ctx context.Context, began registry.Offsite, change func(*registry.Offsite)) (registry.Offsite, error) {
	return m.changeRecord(ctx, func(now *registry.Offsite) error {
		if now.Generation != began.Generation || !now.Running() {
			return errRestarted
		}
		change(now)
		return nil
	})
}

var errRestarted = errs.New(errs.Busy, "the off-site copy has been stopped or started again meanwhile")

// adoptRecord goes by what a call leaves in etcd. Those take turns, or an older answer could be stored last.
func (m *Manager) adoptRecord(ctx context.Context, call func() (registry.Offsite, error)) (registry.Offsite, error) {
	if err := m.changing.Acquire(ctx, 1); err != nil {
		return registry.Offsite{}, err
	}
	defer m.changing.Release(1)
	record, err := call()
	if err == nil {
		m.locked(func() { m.record = record })
	}
	return record, err
}

func (m *Manager) locked(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f()
}

func (m *Manager) lastRecord() (record registry.Offsite) {
	m.locked(func() { record = m.record })
	return record
}

var errNoCopy = errs.New(errs.Precondition, "no off-site copy is running: begin one with tern offsite start URL")

// ownFolder fails unless a copy has been started. It may have been stopped since.
func (m *Manager) ownFolder(ctx context.Context) (registry.Offsite, offsite.Folder, error) {
	record, err := m.readRecord(ctx)
	if err != nil {
		return record, offsite.Folder{}, errs.New(errs.Busy, "%w", err)
	}
	if record.URL == "" {
		return record, offsite.Folder{}, errNoCopy
	}
	folder, err := offsite.Open(m.Files, record.URL)
	return record, folder, err
}

func checkSettings(s wire.OffsiteSettings) error {
	switch {
	case s.Every < minEvery || s.Every > maxEvery:
		return errs.New(errs.Invalid, "cannot take a point every %v: choose from %v to %v", s.Every, minEvery, maxEvery)
	case s.History < s.Every:
		return errs.New(errs.Invalid, "a history of %v is shorter than the %v between two points", s.History, s.Every)
	case s.Daily < 0 || s.Daily > maxDaily:
		return errs.New(errs.Invalid, "cannot keep daily points for %d days: choose from 0 to %d", s.Daily, maxDaily)
	case s.BytesPerS != 0 && s.BytesPerS < minBytesPerS:
		return errs.New(errs.Invalid, "a rate of %d bytes a second is too low: give at least %d, or no limit", s.BytesPerS, minBytesPerS)
	}
	return nil
}

// settingsAfter returns the settings that a request makes of a record's.
func settingsAfter(request *wire.StartOffsiteRequest, record registry.Offsite) wire.OffsiteSettings {
	if request.Change == nil || record.Settings == (wire.OffsiteSettings{}) {
		return request.Settings
	}
	return record.Settings.Changed(*request.Change)
}

// StartCopy answers wire.StartOffsite. For a folder that the cluster has used, it is also a person's word that no other cluster should write there.
func (m *Manager) StartCopy(ctx context.Context, request *wire.StartOffsiteRequest) (*wire.OffsiteStatus, error) {
	before, err := m.Registry.Offsite(ctx)
	if err != nil {
		return nil, err
	}
	if err := checkSettings(settingsAfter(request, before)); err != nil {
		return nil, err
	}
	folder, err := m.folderUnder(ctx, strings.TrimRight(request.URL, "/"))
	if err != nil {
		return nil, err
	}
	if err := m.requireHome(ctx); err != nil {
		return nil, err
	}
	tried := lead.Busy(ctx) // A narrow link may take minutes. Each request fails by itself once it stands still.
	err = folder.Try(ctx)
	if tried(); err != nil {
		return nil, errs.New(errs.Precondition, "the bucket must exist and work: %w", err)
	}
	recent, err := pointsSince(ctx, folder, m.lastRecord())
	if err != nil {
		return nil, err
	}
	newest := cmp.Or(recent...)
	if err := m.claimBeforeLeaving(ctx, folder.URL); err != nil {
		return nil, err
	}
	if before.URL == "" && len(recent) == 0 { // It has no garbage yet, and a pass would take a point that nobody has asked for.
		m.locked(func() { m.collected = time.Now() })
	}
	m.startLoops()
	defer m.roundDue.Raise()
	after, err := m.changeRecord(ctx, func(o *registry.Offsite) error {
		if o.URL != "" && o.URL != folder.URL && !slices.Contains(o.Left, o.URL) {
			o.Left = append(o.Left, o.URL)
		}
		if _, foreign := firstForeign(*o, recent); foreign || o.URL != folder.URL {
			o.URL, o.Generation, o.Last = folder.URL, mathrand.Uint64(), registry.LastPoint{}
			o.Number = max(o.Number, newest.Number) + 1
			o.Seen = newest.Number
		}
		o.Settings, o.Stopped = settingsAfter(request, *o), false
		return checkSettings(o.Settings)
	})
	if err != nil {
		return nil, lead.Halfway(err)
	}
	m.Log.Info("started the off-site copy", "event", "admin", "url", folder.URL, "every", after.Settings.Every, "history", after.Settings.History)
	return m.Status(ctx, nil)
}

// folderUnder returns the cluster's present folder if the URL names it or its parent, and otherwise a new one.
func (m *Manager) folderUnder(ctx context.Context, url string) (offsite.Folder, error) {
	parent, err := offsite.Open(m.Files, url)
	if err != nil {
		return offsite.Folder{}, err
	}
	record, err := m.readRecord(ctx)
	if err != nil {
		return offsite.Folder{}, err
	}
	if record.URL != "" && (url == record.URL || url == record.URL[:strings.LastIndexByte(record.URL, '/')]) {
		return offsite.Open(m.Files, record.URL)
	}
	if record.Running() { // A slip of the hand would leave the cluster without new points until every file has been sent again.
		return offsite.Folder{}, errs.New(errs.Precondition, "the cluster is being copied to %s: give that URL, or run tern offsite stop first "+
			"to leave that copy for good and send everything again", record.URL)
	}
	// The outer copy will be deleted with all that is in it. Any failure here shows again when the new folder is tried.
	if _, err := parent.Newest(ctx, math.MaxInt64); err == nil {
		return offsite.Folder{}, errs.New(errs.Precondition, "%s is itself a copy, which this cluster cannot continue: give its parent's URL to begin a new one", url)
	}
	cluster, err := m.Registry.ClusterID(ctx)
	if err != nil {
		return offsite.Folder{}, err
	}
	return offsite.Open(m.Files, url+"/"+cluster+"-"+rand.Text()[:6]) // A clone of the cluster has the same ID.
}

// StopCopy answers wire.StopOffsite.
func (m *Manager) StopCopy(ctx context.Context, _ *rpc.None) (*rpc.None, error) {
	if _, _, err := m.ownFolder(ctx); err != nil {
		return nil, err
	}
	defer m.roundDue.Raise()
	if _, err := m.changeRecord(ctx, func(o *registry.Offsite) error { o.Stopped = true; return nil }); err != nil {
		return nil, lead.Halfway(err)
	}
	m.Log.Info("stopped the off-site copy", "event", "admin")
	return nil, nil
}

// requireHome keeps a cluster that was started from a copy of another's disks out of that one's folder.
func (m *Manager) requireHome(ctx context.Context) error {
	home, err := m.Registry.Home(ctx)
	if err == nil && !home.Owns { // After a restart, this master may have yet to note that it has not moved.
		home.Owns, err = m.NotePlace(ctx)
	}
	if err == nil && !home.Owns {
		err = errs.New(errs.Precondition, "no master is known to be on the machine and in the folder where it last ran, so this may be a copy of a cluster. "+
			"If it is, stop it. If it is the only one, run tern confirm-recovery --claim-bucket")
	}
	return err
}
