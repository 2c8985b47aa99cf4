package link

// StartDiskWait has no effect. It goes with its last caller, in package upload.
func (f *Flow) StartDiskWait() {}

// FinishDiskWait has no effect.
func (f *Flow) FinishDiskWait() {}
