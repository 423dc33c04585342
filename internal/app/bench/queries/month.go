package queries

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/api"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/meter"
	"github.com/terntables/tern/internal/app/bench/scenario"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/certs"
)

const (
	monthDays    = 30
	monthBuckets = 1000
	monthTablets = 3
	// maxMonthDevices is the largest fleet that has no chatty device.
	maxMonthDevices = 99
	// warmDevices are asked about again and again, and so stay in the servers' caches.
	warmDevices = 12
)

// speeds is the chart of a tidy reading's sixth field.
var speeds = tern.SeriesQuery{
	Family: fleet.Family, Qualifier: []byte("v"), Encoding: tern.Uint64LE, Offset: 40, Bucket: monthDays * 24 * time.Hour / monthBuckets,
}

// month is a table in which a few devices have a month of readings each.
type month struct {
	fleet fleet.Fleet
	rig   *scenario.Rig
	table string
	want  [][]tern.Bucket // For each device.
	files []string        // The sorted files that hold it, if they are known.

	web   http.Transport
	sites []string // The servers' HTTP addresses, if they are known.
	turn  int
}

func (m *month) open(rig *scenario.Rig, table string, seed uint64) {
	m.rig, m.table, m.fleet.Seed, m.web.TLSClientConfig = rig, table, seed, rig.Credentials.TLS
	for id := range m.fleet.Devices {
		m.want = append(m.want, chartOf(m.fleet.Device(id)))
	}
	if rig.Manifest != nil {
		for _, server := range rig.Manifest.WithRole(local.Server) {
			m.sites = append(m.sites, certs.Scheme(rig.Credentials.TLS)+"://"+server.HTTP)
		}
	}
}

func chartOf(d fleet.Device) (buckets []tern.Bucket) {
	var r fleet.Reading
	for n := range int64(monthDays * fleet.DayRows) {
		d.Read(&r, n)
		speed, micros := float64(r.Speed), 1000*d.Time(n)
		if start := tern.Timestamp(micros - micros%speeds.Bucket.Microseconds()); n == 0 || buckets[len(buckets)-1].Start != start {
			buckets = append(buckets, tern.Bucket{Start: start, Min: speed})
		}
		b := &buckets[len(buckets)-1]
		b.Count, b.Min, b.Mean, b.Max = b.Count+1, min(b.Min, speed), b.Mean+speed, max(b.Max, speed)
	}
	for i := range buckets {
		buckets[i].Mean /= float64(buckets[i].Count)
	}
	return buckets
}

func (m *month) cuts() [][]byte { return fleet.Tidy{Fleet: m.fleet}.Cuts(monthTablets) }

// fill writes the month in order of time, and leaves its files as the servers merge them by themselves.
func (m *month) fill(ctx context.Context) error {
	shape := fleet.Tidy{Fleet: m.fleet}
	writers := load.NewWriters(m.fleet, shape, api.NewNative(m.rig.Client.Table(m.table), shape.Columns()))
	if _, err := scenario.Fill(ctx, m.rig.Progress, "month", writers, m.fleet, fleet.Epoch+monthDays*fleet.Day); err != nil {
		return err
	}
	if err := m.rig.Client.Flush(ctx, m.table); err != nil {
		return err
	}
	if err := m.rig.AwaitQuiet(ctx, func(scenario.Backlog) {}); err != nil || m.rig.Own == nil {
		return err
	}
	for _, store := range m.rig.Own.WithRole(local.Store) {
		err := filepath.WalkDir(store.Dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, ".sorted") {
				m.files = append(m.files, path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// chill moves each tablet to another server, whose cache has none of it.
func (m *month) chill(ctx context.Context) error {
	if m.files == nil {
		return nil
	}
	servers := m.rig.Own.WithRole(local.Server)
	tablets, err := m.rig.Client.Tablets(ctx, m.table)
	for i := 0; i < len(tablets) && err == nil; i++ {
		at := slices.IndexFunc(servers, func(n local.Node) bool { return n.Name == tablets[i].Server })
		err = m.rig.Client.Move(ctx, m.table, tern.After(tablets[i].Start), servers[(at+1)%len(servers)].Name)
	}
	return err
}

// askCold asks about each device for the first time, with the files out of the page cache. On a cluster that was given, it times nothing.
func (m *month) askCold(ctx context.Context, waits *load.Waits) error {
	for device := range m.fleet.Devices {
		for _, path := range m.files {
			if err := evict(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		if took, err := m.ask(ctx, device); err != nil {
			return err
		} else if m.files != nil {
			waits.Add(took)
		}
	}
	return nil
}

func evict(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	_, err = meter.Evict(file)
	return errors.Join(err, file.Close())
}

func (m *month) ask(ctx context.Context, device int) (time.Duration, error) {
	began := time.Now()
	series, err := m.rig.Client.Table(m.table).Series(ctx, tern.Prefix(prefixOf(device)), speeds)
	took := time.Since(began)
	if err != nil {
		return 0, fmt.Errorf("asking for a month: %w", err)
	}
	return took, m.check(device, series.Buckets)
}

// askByHTTP asks the servers in turn, whichever owns the device. It counts the time until the last byte of the JSON.
func (m *month) askByHTTP(ctx context.Context, device int) (time.Duration, error) {
	query := url.Values{
		"prefix": {keys.Escape(prefixOf(device))}, "column": {speeds.Family + ":" + string(speeds.Qualifier)},
		"encoding": {string(speeds.Encoding)}, "offset": {strconv.Itoa(speeds.Offset)}, "bucket": {speeds.Bucket.String()},
	}
	m.turn++
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, m.sites[m.turn%len(m.sites)]+"/v1/tables/"+m.table+"/series?"+query.Encode(), nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+m.rig.Credentials.Token)
	var body bytes.Buffer
	body.Grow(128 * monthBuckets)
	began := time.Now()
	response, err := m.web.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	_, err = body.ReadFrom(response.Body)
	took := time.Since(began)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return 0, err
	} else if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("asking for a month by HTTP: %s: %s", response.Status, &body)
	}
	var buckets []tern.Bucket
	for text := range bytes.Lines(body.Bytes()) {
		var line struct {
			tern.Bucket
			Time time.Time
		}
		if err := json.Unmarshal(text, &line); err != nil {
			return 0, err
		}
		line.Start = tern.Timestamp(line.Time.UnixMicro())
		buckets = append(buckets, line.Bucket)
	}
	return took, m.check(device, buckets)
}

func (m *month) check(device int, got []tern.Bucket) error {
	if want := m.want[device]; !slices.Equal(got, want) {
		return fmt.Errorf("%w: the %d buckets of device %d are not the %d that its readings make", fleet.ErrWrong, len(got), device, len(want))
	}
	return nil
}
