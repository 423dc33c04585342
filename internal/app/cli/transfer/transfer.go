// Package transfer copies a table's rows to and from files, in the formats
// of docs/formats/transfer.md. A copy that is cut short, even by a kill, can be resumed.
package transfer

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// chunkBytes is about how much text is handed from one goroutine to another at once.
	chunkBytes = 256 << 10
	// saveEvery is the most work that a kill undoes. Each save waits for a sync.
	saveEvery = time.Second

	checkpointVersion = 1
)

// Format is a way to write rows as lines.
type Format string

// The formats.
const (
	CSV       Format = "csv"
	JSONLines Format = "jsonl"
	// Parquet is turned into lines on its way in, by Import.Open, and is made from lines on its way out.
	Parquet Format = "parquet"
)

// Job is what an import and an export both need.
type Job struct {
	Client *tern.Client
	Table  string
	Format Format
	// ProgressFile is there while the job is unfinished. With none, it cannot be resumed.
	ProgressFile string
	// Resume goes on from the progress file.
	Resume bool

	cluster string // Its ID.
}

// Use gives the job its client, and ties its progress to that cluster.
func (j *Job) Use(ctx context.Context, c *tern.Client) (err error) {
	if j.Client = c; j.ProgressFile != "" {
		j.cluster, err = c.ClusterID(ctx)
	}
	return err
}

// checkpoint is the content of a progress file. All that it counts is durable.
type checkpoint struct {
	Version int    `json:"version"`
	Job     string `json:"job"`               // What must be the same in the run that resumes.
	TableID uint64 `json:"table_id,omitzero"` // The same, if it is there.
	Cluster string `json:"cluster,omitzero"`  // So is this. Tables of two clusters can have one ID.
	Bytes   int64  `json:"bytes"`             // Of text read or written.
	CRC     uint32 `json:"crc,omitzero"`      // Of those bytes.
	Cells   int64  `json:"cells"`

	// Of an import.
	Drops     tern.DropMark  `json:"drops,omitzero"` // From before the first write.
	BadLines  int64          `json:"bad_lines,omitzero"`
	BadCRC    uint32         `json:"bad_crc,omitzero"`   // Of those lines' numbers.
	Expired   int64          `json:"expired,omitzero"`   // Of Cells.
	Began     tern.Timestamp `json:"began,omitzero"`     // See futureLimit.
	Timestamp tern.Timestamp `json:"timestamp,omitzero"` // For cells that have none.
	Stamps    []stamp        `json:"stamps,omitempty"`   // In its place, for the lines of a stream after Bytes that may have been written.
	Reserved  []reservation  `json:"reserved,omitempty"` // Each is saved before it is used.

	// Of an import of several files.
	Run     int    `json:"run,omitzero"`   // For the whole, the number of its latest run. For a file, that of the run which wrote its first line.
	Ended   int    `json:"ended,omitzero"` // For a file, the latest run that may have written some.
	Written extent `json:"written,omitzero"`
	Dropped int    `json:"dropped,omitzero"` // The latest run that found that rows had been dropped since the one before.

	// Of an export.
	Left    []keys.Range `json:"left,omitempty"`
	Period  *Period      `json:"period,omitempty"`
	Columns []string     `json:"columns,omitempty"` // See wideColumns.
}

// parquetExport is the job that starts afresh unless it is told to resume.
var parquetExport = regexp.MustCompile(`^export .* as parquet$`)

// load returns where an earlier run left off, or else fresh.
func (j *Job) load(ctx context.Context, fresh checkpoint) (_ checkpoint, err error) {
	fresh.Version, fresh.Cluster = checkpointVersion, j.cluster
	if fresh.TableID, err = j.Client.TableID(ctx, j.Table); err != nil {
		return fresh, err
	}
	data, err := os.ReadFile(j.ProgressFile)
	if errors.Is(err, fs.ErrNotExist) && j.Resume {
		// Starting afresh could give every cell a second version, with a later timestamp.
		return fresh, fmt.Errorf("there is no %s: the earlier run either finished or wrote nothing. To start afresh, leave out --resume", j.ProgressFile)
	} else if errors.Is(err, fs.ErrNotExist) {
		return fresh, nil
	}
	var saved checkpoint
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	switch {
	case err != nil:
	case saved.Version != checkpointVersion:
		err = fmt.Errorf("its format is %d, and this program knows %d", saved.Version, checkpointVersion)
	case !j.Resume && parquetExport.MatchString(saved.Job) && parquetExport.MatchString(fresh.Job):
		return fresh, nil
	case saved.Job != fresh.Job:
		err = fmt.Errorf("it is of another job (%s)", showJob(saved.Job))
	case saved.Bytes < 0 || saved.Bytes == 0 && saved.Cells != 0:
		err = fmt.Errorf("it is damaged: it counts %d cells in %d bytes", saved.Cells, saved.Bytes)
	case saved.Cluster != "" && saved.Cluster != fresh.Cluster:
		err = errors.New("it is of another cluster")
	case saved.TableID != 0 && saved.TableID != fresh.TableID:
		err = fmt.Errorf("it is of an earlier table named %s", j.Table)
	case !j.Resume:
		err = errors.New("an earlier run did not finish. Add --resume to go on with it")
	}
	if err != nil {
		return fresh, fmt.Errorf("%s: %w; to start afresh, delete that file", j.ProgressFile, err)
	}
	saved.TableID, saved.Cluster = fresh.TableID, fresh.Cluster
	return saved, nil
}

// keepTo has the job read and write nothing in a later table of the same name.
func (j *Job) keepTo(tableID uint64) {
	j.Client = client.Derive(j.Client, client.Options{TableID: ids.Table(tableID)})
}

func (j *Job) save(c checkpoint) error {
	if j.ProgressFile == "" {
		return nil
	}
	data, err := json.Marshal(c)
	if err == nil {
		err = atomicfile.Write(j.ProgressFile, append(data, '\n'), 0o666)
	}
	if err != nil {
		return fmt.Errorf("cannot keep progress (%w): name another --progress-file", err)
	}
	return nil
}

var errResumable = errors.New("To go on, run the same command with --resume")

// end removes the progress file of a job that has finished, and otherwise says how to go on.
func (j *Job) end(err error) error {
	switch {
	case j.ProgressFile == "", errors.Is(err, errChanged), errors.Is(err, errMended):
		return err
	case errors.Is(err, errTooOld), errors.Is(err, errAllBad): // To resume would use the same timestamp, or flags.
		return errors.Join(err, os.Remove(j.ProgressFile))
	case err != nil:
		return fmt.Errorf("%w\n%w", err, errResumable)
	}
	return os.Remove(j.ProgressFile)
}

var goQuoted = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// showJob returns a checkpoint's job with its keys as the command line reads them.
func showJob(job string) string {
	return goQuoted.ReplaceAllStringFunc(job, func(quoted string) string {
		key, err := strconv.Unquote(quoted)
		if err != nil {
			return quoted
		}
		return keys.Quote([]byte(key))
	})
}
