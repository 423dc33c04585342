package tabletgroup

// maxQueuedPacks is more tablets than a server usually has. One that finds the queue full asks again as it grows.
const maxQueuedPacks = 4096

// packSoon has a tablet's memtables packed in the background, unless that has been asked for already.
// If packing falls behind, the memtables grow until they are flushed.
func (l *Lane) packSoon(h *held) {
	if !h.packing.CompareAndSwap(false, true) {
		return
	}
	select {
	case l.packQueue <- h:
	default:
		h.packing.Store(false)
	}
}

func (l *Lane) packInBackground() {
	for {
		select {
		case h := <-l.packQueue:
			err := h.data.Pack(l.ctx, l.Log.Durable())
			h.packing.Store(false)
			if err != nil && l.ctx.Err() == nil {
				l.Logger.Error("a memtable could not be packed", "table", h.table, "keys", h.keys, "error", err)
			}
			l.admission.Freed()
		case <-l.ctx.Done():
			return
		}
	}
}
