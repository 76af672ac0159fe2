//! Leading a loaded MODFLOW through a simulation.

use std::{
    env,
    ffi::{c_int, c_void},
    path::Path,
    ptr::NonNull,
};

use crate::{Error, Library, Result};

impl Library {
    /// Has MODFLOW read the simulation in `folder`, which becomes the current one.
    pub(crate) fn initialize_in(&self, folder: &Path) -> Result<()> {
        check_folder(folder)?;
        env::set_current_dir(folder)
            .map_err(|error| Error::BadInput(format!("cannot enter {}: {error}", folder.display())))?;
        // As a library, MODFLOW would write to a file what as a program it writes to the screen.
        if let Ok(flag) = self.symbol("ISTDOUTTOFILE") {
            // SAFETY: it is an integer that the interface exports for this purpose.
            unsafe { flag.cast::<c_int>().write(0) };
        }
        self.call("initialize")
    }

    /// Whether the last time step has begun. The interface's clock cannot tell, since a period may have no length.
    /// This is asked between time steps, so an interrupt is heard here.
    pub(crate) fn has_ended(&self) -> Result<bool> {
        crate::interruption::stop_if_asked();
        // SAFETY: it is a pointer to a logical, which `initialize` has allocated.
        Ok(unsafe { self.member("tdismodule", "endofsimulation")?.cast::<*const i32>().read().read() != 0 })
    }

    /// Whether the latest time step converged, or the simulation is to `CONTINUE` in any case.
    pub(crate) fn has_converged(&self) -> Result<bool> {
        self.counter("isimcnvg").map(|flag| flag != 0)
    }

    pub(crate) fn unconverged_steps(&self) -> Result<u64> {
        self.counter("numnoconverge").map(|count| count as u64)
    }

    /// Has MODFLOW read the next time step's input.
    pub(crate) fn prepare_time_step(&self) -> Result<()> {
        // SAFETY: this is the function's type. It ignores the step's length.
        unsafe { self.function::<unsafe extern "C" fn(*const f64) -> c_int>("prepare_time_step")?(&0.0) };
        Ok(())
    }

    /// Has MODFLOW apply this step's time series and fixed heads, as it does before the first solution's first iteration.
    pub(crate) fn prepare_solve(&self) -> Result<()> {
        // SAFETY: these are the functions' types. The solutions count from 1.
        let status = unsafe {
            // The newer versions apply their time series here, which the interface's `prepare_solve` leaves out.
            if let Ok(advance) = self.member("idmloadmodule", "idm_ad") {
                std::mem::transmute::<NonNull<c_void>, unsafe extern "C" fn()>(advance)();
            }
            self.function::<unsafe extern "C" fn(*const c_int) -> c_int>("prepare_solve")?(&1)
        };
        if status == 0 { Ok(()) } else { Err(Error::BadInput("not supported: several groups of solutions".into())) }
    }

    /// One outer iteration of the first solution. Returns whether that has converged.
    pub(crate) fn iterate(&self) -> Result<bool> {
        let mut flag = 0;
        // SAFETY: this is the function's type.
        unsafe { self.function::<unsafe extern "C" fn(*const c_int, *mut c_int) -> c_int>("solve")?(&1, &mut flag) };
        Ok(flag != 0)
    }

    fn counter(&self, name: &str) -> Result<i32> {
        // SAFETY: those that we ask for are integers.
        Ok(unsafe { self.member("simvariablesmodule", name)?.cast::<i32>().read() })
    }
}

pub(crate) fn check_folder(folder: &Path) -> Result<()> {
    let has_simulation = folder.join("mfsim.nam").is_file();
    if has_simulation { Ok(()) } else { Err(Error::BadInput(format!("{} has no mfsim.nam", folder.display()))) }
}
